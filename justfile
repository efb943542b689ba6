# `just` lists these. CONTRIBUTING.md says when to run which.
[private]
default:
    @{{ just_executable() }} --list

# Formatting, lints and the direction of imports. Under a minute, after the first time.
check:
    .ci/lint format clippy
    cargo test --quiet -p forkwood-trees --test imports

# Formats the Rust code.
fmt:
    cargo fmt --all

# One crate's tests, or some of them: `just test replica catch_up`.
test crate *filter:
    .ci/test -E 'package(={{ if crate == "forkwood" { crate } else { "forkwood-" + crate } }})' {{ filter }}

# The API documentation, in target/doc.
doc:
    RUSTDOCFLAGS="-D warnings" cargo doc --workspace --lib --no-deps

# Generates the manual's lists of commands and settings again.
reference:
    UPDATE_MANUAL=1 .ci/test --bin forkwood reference::

# Adds the golden bytes of new messages between servers. It changes none that is there.
golden:
    UPDATE_GOLDEN=1 .ci/test --lib --test faults golden::

# The EVM example on a cluster of its own. CI does not build `standalone/`.
evm:
    #!/usr/bin/env bash
    set -euo pipefail
    dir=$(mktemp -d)
    trap 'cargo run -q -p forkwood -- cluster down --dir "$dir/c"; rm -rf "$dir"' EXIT
    cargo run -p forkwood -- cluster up --dir "$dir/c" --voters 1 --hash keccak256
    cargo run --manifest-path standalone/evm/Cargo.toml -- "$dir/c/client.toml"

# Load and faults on a local cluster: `just chaos --seed 7 --seconds 60`.
chaos *options:
    cargo run --release -p forkwood -- chaos {{ options }}

# Everything that a change must pass.
ci:
    .ci/run
