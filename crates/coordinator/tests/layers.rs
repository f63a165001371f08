//! The coordinator's modules import one way, so that each can be read without those above it.

use std::path::{Path, PathBuf};

/// From the bottom up. A module may use those of its own layer and of the layers before it.
const LAYERS: &[&[&str]] = &[
    &["TICK", "needs"],
    &["store_jobs"],
    &["planner"],
    &["io"],
    &["late_calls", "outbox", "settings"],
    &["wait"],
    &["cluster"],
    // The context holds the state of these three, and each adds its own methods to the context.
    &["context", "health", "sharing", "parcels"],
    &["durability"],
    &["monitoring"],
    &["shards"],
    &["snapshots"],
    &["plans"],
    &["steps"],
    &["workspace"],
    &["connections", "Coordinator"],
];

/// The context holds the pieces of `durability` that all workspaces share.
const EXCEPTION: (&str, &str) = ("context/mod.rs", "use crate::durability::{Audit, Fence, Gate, Leases};");

fn layer_of(name: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&name))
}

/// What is wrong with the imports of the file at this path under `src`.
fn flaws_in(path: &str, text: &str) -> Vec<String> {
    let modules: Vec<_> = path.trim_end_matches(".rs").split('/').filter(|&name| name != "mod").collect();
    let Some(own) = layer_of(modules[0]) else { return vec![format!("{path} is in none of the layers")] };
    // A chain of `super` that is as long as the module's path reaches the crate's root too.
    let to_root = "super::".repeat(modules.len());
    let code = text.lines().take_while(|&line| line != "mod tests {");
    let code = code.filter(|&line| !line.trim_start().starts_with("//") && (path, line) != EXCEPTION);
    let is_flawed = |line: &&str| {
        let mut paths = line.split("crate::").skip(1).chain(line.split(&to_root).skip(1));
        // A list in braces has no first name, and is refused like any other that is in no layer.
        paths.any(|rest| {
            let name = rest.split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap_or_default();
            layer_of(name).is_none_or(|layer| layer > own)
        })
    };
    code.filter(is_flawed).map(|line| format!("{path}: {}", line.trim())).collect()
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn no_import_runs_backwards() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (mut checked, mut flaws) = (0, Vec::new());
    for file in files_under(&root) {
        let path = file.strip_prefix(&root).unwrap().to_str().unwrap();
        if path.ends_with(".rs") && path != "lib.rs" && !path.starts_with("tests/") {
            flaws.extend(flaws_in(path, &std::fs::read_to_string(&file).unwrap()));
            checked += 1;
        }
    }
    assert!(checked > LAYERS.len(), "the sources were not found");
    assert!(flaws.is_empty(), "return a value for `workspace` to pass on, instead of these: {flaws:#?}");
}

#[test]
fn an_import_that_runs_backwards_is_found_however_it_is_written() {
    for (path, line) in [
        ("shards/copies.rs", "use crate::steps::Steps;"),
        ("shards/copies.rs", "use crate::{context::Context, steps::Steps};"),
        ("shards/copies.rs", "fn review(plans: &super::super::plans::Plans) {}"),
        ("shards/mod.rs", "use super::workspace::Workspace;"),
        ("health/mod.rs", "use crate::Coordinator;"),
        ("unlisted.rs", ""),
    ] {
        assert_eq!(flaws_in(path, line).len(), 1, "{path}: {line}");
    }
    assert!(flaws_in("steps/order.rs", "use super::Steps;\nuse crate::plans::Route;").is_empty());
}
