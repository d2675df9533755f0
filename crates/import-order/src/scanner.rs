//! Finds the paths that lead from one top-level module to another. It reads tokens, so it sees the arguments of macros.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use proc_macro2::{TokenStream, TokenTree};
use walkdir::WalkDir;

pub struct Import {
    /// Relative to the source directory.
    pub file: String,
    pub source_module: String,
    pub target_module: String,
}

#[derive(Default)]
pub struct ImportGraph {
    pub modules: BTreeSet<String>,
    pub imports: Vec<Import>,
}

pub fn scan_crate(source_directory: &Path) -> ImportGraph {
    let mut graph = ImportGraph::default();
    let reexports = list_reexports(parse_file(&source_directory.join("lib.rs")));
    for entry in WalkDir::new(source_directory) {
        let path = entry.expect("the source directory is readable").into_path();
        let file = (path.strip_prefix(source_directory)).expect("the walk has that root");
        let file = file.to_string_lossy();
        let Some(stem) = file.strip_suffix(".rs") else {
            continue;
        };
        let module_path: Vec<_> = stem.split('/').filter(|name| *name != "mod").collect();
        if matches!(module_path[0], "lib" | "main" | "bin") || module_path.contains(&"tests") {
            continue;
        }
        graph.modules.insert(module_path[0].to_owned());
        let mut names = BTreeSet::new();
        collect_root_names(parse_file(&path), module_path.len(), &mut names);
        graph.imports.extend(names.iter().map(|name| Import {
            file: file.to_string(),
            source_module: module_path[0].to_owned(),
            target_module: reexports.get(name).unwrap_or(name).clone(),
        }));
    }
    graph
}

fn parse_file(path: &Path) -> TokenStream {
    let text = fs::read_to_string(path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
    (text.parse()).unwrap_or_else(|error| panic!("{path:?}: {error}"))
}

fn is_word(token: &TokenTree, word: &str) -> bool {
    matches!(token, TokenTree::Ident(identifier) if identifier == word)
}

fn is_punctuation(token: &TokenTree, character: char) -> bool {
    matches!(token, TokenTree::Punct(punctuation) if punctuation.as_char() == character)
}

/// Maps each name that a `use` of the crate's root defines to the first segment of its path.
fn list_reexports(root: TokenStream) -> BTreeMap<String, String> {
    let tokens: Vec<_> = root.into_iter().collect();
    let mut reexports = BTreeMap::new();
    for item in tokens.split(|token| is_punctuation(token, ';')) {
        let path: Vec<_> = (item.iter().cloned())
            .skip_while(|token| !is_word(token, "use"))
            .filter(|token| !["use", "self", "crate"].iter().any(|it| is_word(token, it)))
            .skip_while(|token| is_punctuation(token, ':'))
            .collect();
        let mut names = Vec::new();
        collect_last_segments(&path, &mut names);
        reexports.extend(names.into_iter().map(|name| (name, path[0].to_string())));
    }
    reexports
}

fn collect_last_segments(paths: &[TokenTree], names: &mut Vec<String>) {
    for path in paths.split(|token| is_punctuation(token, ',')) {
        match path.last() {
            Some(TokenTree::Ident(name)) => names.push(name.to_string()),
            Some(TokenTree::Group(group)) => {
                collect_last_segments(&Vec::from_iter(group.stream()), names);
            }
            _ => {}
        }
    }
}

/// Adds the segment that follows the crate's root in each path of `tokens`, which are `depth` modules below it.
fn collect_root_names(tokens: TokenStream, depth: usize, names: &mut BTreeSet<String>) {
    let tokens: Vec<_> = tokens.into_iter().collect();
    let mut rest = tokens.as_slice();
    while let [first, tail @ ..] = rest {
        if let [name, TokenTree::Group(body), after_body @ ..] = tail
            && is_word(first, "mod")
        {
            if !is_word(name, "tests") {
                collect_root_names(body.stream(), depth + 1, names);
            }
            rest = after_body;
            continue;
        }
        if let TokenTree::Group(group) = first {
            collect_root_names(group.stream(), depth, names);
        }
        let (prefix_depth, path) = strip_prefix(rest, depth);
        match (prefix_depth, path.first()) {
            (Some(0), Some(TokenTree::Ident(name))) => _ = names.insert(name.to_string()),
            (Some(0), Some(TokenTree::Group(group))) => {
                let paths = Vec::from_iter(group.stream());
                let paths = paths.split(|token| is_punctuation(token, ','));
                names.extend(paths.filter_map(|path| Some(path.first()?.to_string())));
            }
            _ => {}
        }
        rest = if prefix_depth.is_some() { path } else { tail };
    }
}

/// Removes each leading `crate::` and `super::`. Returns the depth of the module that they name, if there are any.
fn strip_prefix(mut path: &[TokenTree], depth: usize) -> (Option<usize>, &[TokenTree]) {
    let mut prefix_depth = None;
    while let [word, colon, _, rest @ ..] = path
        && is_punctuation(colon, ':')
    {
        if is_word(word, "crate") {
            prefix_depth = Some(0);
        } else if is_word(word, "super") {
            prefix_depth = Some(prefix_depth.unwrap_or(depth).saturating_sub(1));
        } else {
            break;
        }
        path = rest;
    }
    (prefix_depth, path)
}
