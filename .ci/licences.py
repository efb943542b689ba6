"""Fails if a Rust dependency cannot be used under permissive licences alone."""

import json
import re
import subprocess
import sys

PERMISSIVE = {
    "0BSD",
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "ISC",
    "MIT",
    "Unicode-3.0",
    "Zlib",
}


def is_permissive(expression: str) -> bool:
    """Each `AND` term of the SPDX expression must offer a permissive choice."""
    terms = expression.split(" AND ")
    return all(PERMISSIVE.intersection(re.findall(r"[\w.+-]+", term)) for term in terms)


def packages(*options: str) -> list[dict[str, str]]:
    metadata = subprocess.check_output(["cargo", "metadata", "--format-version=1", *options])
    found: list[dict[str, str]] = json.loads(metadata)["packages"]
    return found


addon = packages("--manifest-path=clients/typescript/addon/Cargo.toml")
refused = [
    f"{package['name']}: {package['license']}"
    for package in packages("--locked") + addon
    if not is_permissive(package["license"] or "")
]
sys.exit("\n".join(refused) or None)
