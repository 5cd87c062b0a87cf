mod agreement;
mod common;
mod forgery;
mod maps;
mod stages;
