//! The solver's proof covers an instance. These laws cover the way from a question to one, and from its tree to a figure.

mod built;
mod changes;
mod drops;
mod figures;
mod neighbours;
mod quarters;
mod routes;
mod ruled;
mod rules;
mod targets;
mod village;
