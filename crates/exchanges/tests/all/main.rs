mod agreement;
mod formats;
mod maps;
