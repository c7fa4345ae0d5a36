//! Keeps the imports between the top-level modules of the crate acyclic.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

type ModuleGraph = BTreeMap<String, BTreeSet<String>>;

/// Adds the first component of each path from the crate's root in the file or directory `path`. `depth` is the number of
/// `super` components that lead from its module to the root.
fn collect_imports(path: &Path, depth: usize, imports: &mut BTreeSet<String>) {
    if path.is_dir() {
        for child in fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()) {
            collect_imports(&child, depth + usize::from(!child.ends_with("mod.rs")), imports);
        }
        return;
    }
    let source = fs::read_to_string(path).unwrap();
    // An inline module is indented, and one level deeper.
    let relative_prefixes =
        [format!("\nuse {}", "super::".repeat(depth)), format!(" use {}", "super::".repeat(depth + 1))];
    for prefix in ["crate::", &relative_prefixes[0], &relative_prefixes[1]] {
        for suffix in source.split(prefix).skip(1) {
            imports.insert(
                suffix.chars().take_while(|&character| character.is_alphanumeric() || character == '_').collect(),
            );
        }
    }
}

fn read_module_graph() -> ModuleGraph {
    let entries = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("src")).unwrap();
    let mut graph = ModuleGraph::new();
    for path in entries.map(|entry| entry.unwrap().path()).filter(|path| !path.ends_with("lib.rs")) {
        let (module, mut imports) = (path.file_stem().unwrap().to_str().unwrap(), BTreeSet::new());
        collect_imports(&path, 1, &mut imports);
        imports.remove(module);
        graph.insert(module.to_owned(), imports);
    }
    graph
}

#[test]
fn top_level_modules_have_no_import_cycle() {
    let mut graph = read_module_graph();
    for (module, imports) in &graph {
        let root_item = imports.iter().find(|&import| !graph.contains_key(import));
        assert_eq!(root_item, None, "{module} imports from the crate's root, which hides the defining module");
    }
    while let Some(leaf) = graph.iter().find(|(_, imports)| imports.is_empty()).map(|(module, _)| module.clone()) {
        graph.remove(&leaf);
        graph.values_mut().for_each(|imports| imports.retain(|import| *import != leaf));
    }
    assert!(graph.is_empty(), "these modules are in an import cycle, or import one that is: {graph:#?}");
}

#[test]
fn protocol_imports_no_other_module() {
    let graph = read_module_graph();
    assert_eq!(graph["protocol"], BTreeSet::new());
    assert!(graph["rank"].contains("protocol"), "the scan has missed an import");
}
