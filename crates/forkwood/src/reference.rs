//! Generates the manual's lists of commands and settings, and fails if the pages have older ones.

use crate::commands::Command;
use clap::Subcommand;
use forkwood_control::Limit;
use std::path::{Path, PathBuf};
use syn::{Attribute, Expr, Field, Item, Lit, Meta};

/// The structs that settings are read into, each with its file.
const SETTINGS: [(&str, &str); 5] = [
    ("Settings", "crates/control/src/settings.rs"),
    ("Limits", "crates/server/src/settings/config/limits.rs"),
    ("ServerConfig", "crates/server/src/settings/config/mod.rs"),
    ("HolderSettings", "crates/server/src/settings/config/mod.rs"),
    ("ClientConfig", "crates/client/src/config.rs"),
];

#[test]
fn the_manual_lists_the_present_commands() {
    let mut forkwood = Command::augment_subcommands(clap::Command::new("forkwood"));
    forkwood.build();
    let rows: String = forkwood.get_subcommands_mut().map(command_rows).collect();
    let table = format!("| Command | What it does | Options |\n|---|---|---|\n{rows}");
    assert_page_has("docs/reference/commands.md", &[("Command", table)]);
}

#[test]
fn the_manual_lists_the_present_settings() {
    let tables = SETTINGS.map(|(name, file)| (name, settings_table(name, file)));
    for limit in Limit::ALL {
        let row = format!("| `{limit}` |");
        assert!(tables.iter().any(|(_, table)| table.contains(&row)), "no table has {limit}");
    }
    assert_page_has("docs/reference/settings.md", &tables);
}

#[test]
fn the_manual_lists_the_present_keys_of_a_workload() {
    let table = settings_table("Workload", "tools/bench/src/workload.rs");
    assert_page_has("docs/reference/workloads.md", &[("Workload", table)]);
}

fn in_repository(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(file)
}

/// Each table goes between its marker and the next blank line.
fn assert_page_has(page: &str, tables: &[(&str, String)]) {
    let old = std::fs::read_to_string(in_repository(page)).unwrap();
    let mut new = old.clone();
    for (name, table) in tables {
        let marker = format!("<!-- Generated from `{name}` in the source. -->\n\n");
        let start = new.find(&marker).unwrap_or_else(|| panic!("{page} lacks {marker}"));
        let start = start + marker.len();
        let end = new[start..].find("\n\n").map_or(new.len(), |length| start + length + 1);
        new.replace_range(start..end, table);
    }
    if std::env::var_os("UPDATE_MANUAL").is_some() {
        std::fs::write(in_repository(page), new).unwrap();
    } else {
        let cure = "UPDATE_MANUAL=1 .ci/test --bin forkwood reference::";
        assert!(old == new, "{page} is stale. To generate it again, run: {cure}");
    }
}

fn command_rows(command: &mut clap::Command) -> String {
    if command.is_hide_set() || command.get_name() == "help" {
        return String::new();
    }
    if command.has_subcommands() {
        return command.get_subcommands_mut().map(command_rows).collect();
    }
    let usage = command.render_usage().to_string();
    let usage = usage.replace("Usage: forkwood ", "").replace(" [OPTIONS]", "");
    let options: Vec<_> = (command.get_arguments())
        .filter(|option| !option.is_hide_set() && option.get_id() != "help")
        .filter_map(|option| Some(format!("--{}", option.get_long()?)))
        .filter(|option| !usage.split([' ', '<', '>', '|']).any(|word| word == option))
        .map(|option| format!("`{option}`"))
        .collect();
    let about = command.get_about().expect("every command has a doc comment");
    format!("| `{}` | {about} | {} |\n", usage.replace('|', "\\|"), options.join(" "))
}

fn settings_table(name: &str, file: &str) -> String {
    let rows: String = fields(name, file).iter().filter_map(setting_row).collect();
    format!("| Key | Meaning |\n|---|---|\n{rows}")
}

fn fields(name: &str, file: &str) -> Vec<Field> {
    let source = std::fs::read_to_string(in_repository(file)).unwrap();
    let found = syn::parse_file(&source).unwrap().items.into_iter().find_map(|item| match item {
        Item::Struct(item) if item.ident == name => Some(item.fields.into_iter().collect()),
        _ => None,
    });
    found.unwrap_or_else(|| panic!("{file} has no struct {name}"))
}

/// `None` for a field that no file can set.
fn setting_row(field: &Field) -> Option<String> {
    let skips =
        |it: &Attribute| matches!(&it.meta, Meta::List(it) if it.tokens.to_string() == "skip");
    if field.attrs.iter().any(skips) {
        return None;
    }
    let key = field.ident.as_ref()?;
    let meaning: String = field.attrs.iter().filter_map(doc_line).collect();
    assert!(!meaning.is_empty(), "the setting {key} needs a doc comment");
    Some(format!("| `{key}` |{meaning} |\n"))
}

fn doc_line(attribute: &Attribute) -> Option<String> {
    let Expr::Lit(value) = &attribute.meta.require_name_value().ok()?.value else { return None };
    let Lit::Str(line) = &value.lit else { return None };
    attribute.path().is_ident("doc").then(|| line.value())
}
