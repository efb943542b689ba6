//! In every crate of the workspace, the top-level modules import one way, and so do those of a
//! folder that only groups modules.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

/// From each module to those that it imports.
type Imports = BTreeMap<String, BTreeSet<String>>;

fn entries(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap().to_str().unwrap().to_owned()
}

/// The code of a file or directory, without comments and tests.
fn code(path: &Path) -> String {
    if ["tests", "golden"].contains(&stem(path).as_str()) {
        return String::new();
    }
    if path.is_dir() {
        return entries(path).iter().map(|path| code(path)).collect();
    }
    let is_rust = path.extension().is_some_and(|extension| extension == "rs");
    let text = if is_rust { fs::read_to_string(path).unwrap() } else { String::new() };
    let text = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
    text.lines()
        .filter(|line| !line.trim_start().starts_with("//"))
        .flat_map(|l| [l, "\n"])
        .collect()
}

fn first_word(text: &str) -> &str {
    text.trim_start().split(|c: char| !c.is_alphanumeric() && c != '_').next().unwrap()
}

/// The first name of a path, or of each path in a group such as `{a::{b, c}, d}`.
fn first_names(paths: &str) -> Vec<&str> {
    let Some(group) = paths.strip_prefix('{') else { return vec![first_word(paths)] };
    let (mut names, mut depth) = (vec![first_word(group)], 0);
    for (at, character) in group.char_indices() {
        match character {
            '{' => depth += 1,
            '}' if depth == 0 => break,
            '}' => depth -= 1,
            ',' if depth == 0 => names.push(first_word(&group[at + 1..])),
            _ => {}
        }
    }
    names
}

/// The imports among the modules in `dir`, which is `src` or one of its [`groups`].
fn imports_in(src: &Path, dir: &Path) -> Imports {
    let is_root = |path: &PathBuf| ["lib", "main", "mod"].contains(&stem(path).as_str());
    let modules = Vec::from_iter(entries(dir).into_iter().filter(|path| !is_root(path)));
    let folder = if dir == src { String::new() } else { stem(dir) + "::" };
    let mut owners: BTreeMap<_, _> = modules.iter().map(|path| (stem(path), stem(path))).collect();
    let root: String = entries(src).into_iter().filter(is_root).map(|path| code(&path)).collect();
    for export in root.split(&format!(" use {folder}")).skip(1) {
        let (module, names) = (first_word(export), export.split(';').next().unwrap());
        if owners.contains_key(module) {
            for name in names.split([':', '{', ',']).map(first_word).filter(|it| !it.is_empty()) {
                owners.entry(name.to_owned()).or_insert_with(|| module.to_owned());
            }
        }
    }
    let mut imports = Imports::new();
    for path in &modules {
        let code = code(path);
        let prefixes = ["crate::", &folder].into_iter().filter(|prefix| !prefix.is_empty());
        let names = prefixes.flat_map(|prefix| code.split(prefix).skip(1)).flat_map(first_names);
        let modules = names.filter_map(|name| owners.get(name)).filter(|it| **it != stem(path));
        imports.entry(stem(path)).or_default().extend(modules.cloned());
    }
    imports
}

fn imports(src: &Path) -> Imports {
    imports_in(src, src)
}

/// The folders of `src` whose `mod.rs` only lists modules.
fn groups(src: &Path) -> impl Iterator<Item = PathBuf> {
    let only_lists = |line: &str| line.is_empty() || line.starts_with("pub mod ");
    let is_list = move |file: PathBuf| file.exists() && code(&file).lines().all(only_lists);
    entries(src).into_iter().filter(move |dir| is_list(dir.join("mod.rs")))
}

/// The shortest chain of imports from `from` to `to`.
fn chain<'a>(imports: &'a Imports, from: &'a str, to: &str) -> Option<Vec<&'a str>> {
    let mut seen = BTreeSet::new();
    let mut chains = std::collections::VecDeque::from([vec![from]]);
    while let Some(chain) = chains.pop_front() {
        for next in &imports[*chain.last().unwrap()] {
            let longer = [&chain[..], &[next]].concat();
            if next == to {
                return Some(longer);
            }
            if seen.insert(next) {
                chains.push_back(longer);
            }
        }
    }
    None
}

#[test]
fn modules_import_one_way() {
    let mut faults = Vec::new();
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    let folders = ["crates", "tools"].into_iter().flat_map(|dir| entries(&workspace.join(dir)));
    for package in folders.filter(|folder| folder.join("Cargo.toml").exists()) {
        let src = package.join("src");
        for dir in groups(&src).chain([src.clone()]) {
            let imports = imports_in(&src, &dir);
            let cycles = imports.keys().filter_map(|module| chain(&imports, module, module));
            if let Some(cycle) = cycles.min_by_key(Vec::len) {
                faults.push(format!("{} has a cycle: {}", dir.display(), cycle.join(" imports ")));
            }
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

/// These crates list their modules in groups, with an empty line between two groups.
#[test]
fn no_module_imports_from_a_later_group() {
    let mut faults = Vec::new();
    for name in ["state", "transfer", "forks", "store", "replica", "server"] {
        let src = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(name).join("src");
        let root = fs::read_to_string(src.join("lib.rs")).unwrap();
        let group_of = |module: &str| {
            let declared = format!("mod {module};");
            root.split("\n\n").position(|group| group.contains(&declared)).unwrap()
        };
        for (module, imported) in imports(&src) {
            let later = imported.iter().filter(|it| group_of(it) > group_of(&module));
            faults
                .extend(later.map(|it| format!("in {name}'s lib.rs, {module} comes before {it}")));
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

#[test]
fn grouped_and_exported_names_count_as_imports() {
    assert_eq!(first_names("{a::{b, c}, d,\n    E};\nuse x::{y}"), ["a", "d", "E"]);
    let own = imports(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    assert!(own["events"].contains("leaf"));
    let replica = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("replica").join("src");
    let schema = groups(&replica).find(|dir| stem(dir) == "schema").unwrap();
    assert!(imports_in(&replica, &schema)["position"].contains("goal"));
}
