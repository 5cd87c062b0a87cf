//! The solver's proof covers an instance. These laws cover the way from a question to one, and from its tree to a figure.

mod quarters;
mod village;
