# Sourced by the other scripts. Installs what this machine lacks, and nothing if it lacks nothing:
# a C compiler (for ring and zstd), iproute2 (for the lab's links) and Rust.

has() { command -v "$1" >/dev/null 2>&1; }

as_root() { if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi; }

# The packages' names for apt, then for the others, then for dnf and apk if those differ again.
install_packages() {
    echo "Installing $1" >&2
    if has apt-get; then
        as_root apt-get update -q
        as_root env DEBIAN_FRONTEND=noninteractive apt-get install -qy $1
    elif has dnf; then as_root dnf install -y ${3:-$2}
    elif has zypper; then as_root zypper --non-interactive install $2
    elif has pacman; then as_root pacman -S --needed --noconfirm $2
    elif has apk; then as_root apk add ${4:-$2}
    else
        echo "No known package manager: please install them by hand" >&2
        return 1
    fi
}

install_system_packages() {
    install_packages "gcc libc6-dev curl ca-certificates iproute2" "gcc curl iproute2" \
        "gcc /usr/bin/curl iproute" "gcc musl-dev curl iproute2"
}

need_python() { python3 -c 'import ensurepip' 2>/dev/null || install_packages python3-venv python3; }

need_dpkg() { has dpkg-shlibdeps || install_packages dpkg-dev dpkg dpkg-dev "dpkg dpkg-dev"; }

find_browser() { for name in chromium google-chrome chromium-browser; do command -v $name && return; done; }

need_browser() {
    [ -n "${CHROMIUM:-$(find_browser)}" ] || install_packages chromium chromium
    export CHROMIUM="${CHROMIUM:-$(find_browser)}"
}

# Whether a version such as 1.95.0 is at least the one that Cargo.toml asks for.
is_recent() {
    local needed found
    needed=$(sed -n 's/^rust-version = "1\.\([0-9]*\).*/\1/p' Cargo.toml)
    found=$(echo "$1" | sed -n 's/^1\.\([0-9]*\).*/\1/p')
    [ "${found:-0}" -ge "$needed" ]
}

# Debian's `-web` packages follow recent releases. They would replace an older system Rust, so they are for
# machines that have none.
install_debian_rust() {
    ! has cargo && has apt-get && as_root apt-get update -q || return 1
    is_recent "$(apt-cache policy cargo-web | sed -n 's/^ *Candidate: //p')" &&
        install_packages "cargo-web rustfmt-web rust-web-clippy"
}

install_rust() {
    echo "Installing Rust" >&2
    if has rustup; then
        # Without a name it takes the one in rust-toolchain.toml.
        rustup toolchain install --profile minimal && return
        echo "The pinned toolchain cannot be had, so the stable one is used" >&2
        export RUSTUP_TOOLCHAIN=stable
    elif install_debian_rust; then
        return
    else
        has curl || install_system_packages
        curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs | sh -s -- -y --profile minimal --no-modify-path --default-toolchain none
        "$rustup_bin/rustup" toolchain install --profile minimal
    fi
    export PATH="$rustup_bin:$PATH"
}

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
rustup_bin="${CARGO_HOME:-$HOME/.cargo}/bin"
export PATH="$PATH:$rustup_bin:/usr/sbin:/sbin"
has cc || install_system_packages
has ip || install_system_packages || echo "Without iproute2 the lab cannot shape links" >&2
is_recent "$(cargo --version 2>/dev/null | cut -d' ' -f2)" || install_rust
