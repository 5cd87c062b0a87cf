mod agreement;
mod common;
mod districts;
mod forgery;
mod maps;
mod stages;
