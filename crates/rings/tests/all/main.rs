mod agreement;
mod forgeries;
mod maps;
