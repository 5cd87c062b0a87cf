//! What Gridwise keeps for one user.

use std::path::PathBuf;

/// Where one kind of file goes: under the XDG `variable`, or else at `default` in the home.
pub fn user_directory(variable: &str, default: &str) -> Option<PathBuf> {
    let chosen = std::env::var_os(variable).filter(|path| !path.is_empty()).map(PathBuf::from);
    Some(chosen.or_else(|| Some(std::env::home_dir()?.join(default)))?.join("gridwise"))
}
