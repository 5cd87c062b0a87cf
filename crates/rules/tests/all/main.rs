mod agreement;
mod common;
mod districts;
mod forgery;
mod formats;
mod maps;
mod stages;
