//! Fixed queries of particular clients that use arrays or other features that SQLite lacks.
//!
//! Each is recognized by how it starts, and the part that SQLite cannot run is replaced by its value
//! in a database without policies, publications, partitions or storage options.

use std::borrow::Cow;
use std::collections::HashSet;

use crate::lexer::{Kind, Lexer};

enum Adaptation {
    /// The whole query.
    Replace(&'static str),
    /// From the first text to the end of the second, with the third.
    ReplaceRange(&'static str, &'static str, &'static str),
    Sequence(&'static [Adaptation]),
}

/// psql reads no column of a result without rows.
const NO_ROWS: Adaptation = Adaptation::Replace("SELECT NULL WHERE false");

/// Replaces the first occurrence of `text`.
const fn replace_text(text: &'static str, replacement: &'static str) -> Adaptation {
    Adaptation::ReplaceRange(text, "", replacement)
}

/// SQLAlchemy reads a JSON array as it does an array.
const JSON_AGGREGATE: Adaptation = replace_text("array_agg(", "json_group_array(");
const JOIN_INDEX_KEYS: Adaptation = replace_text(
    "JOIN pg_catalog.pg_class ci ON",
    "JOIN pg_tenure_index_keys k ON k.indexrelid = i.indexrelid JOIN pg_catalog.pg_class ci ON",
);
const KEY_POSITION: Adaptation = replace_text(
    "(information_schema._pg_expandarray(i.indkey)).n",
    "k.position",
);

const ADAPTATIONS: &[(&str, Adaptation)] = &[
    // psql's \d and \d+.
    ("SELECT pol.polname, pol.polpermissive,", NO_ROWS),
    ("SELECT oid, stxrelid::pg_catalog.regclass,", NO_ROWS),
    (
        "SELECT pubname, NULL, NULL FROM pg_catalog.pg_publication p",
        NO_ROWS,
    ),
    (
        "SELECT r.rulename, trim(trailing ';' from pg_catalog.pg_get_ruledef(",
        NO_ROWS,
    ),
    (
        "SELECT t.tgname, pg_catalog.pg_get_triggerdef(t.oid, true),",
        Adaptation::ReplaceRange(
            "CASE WHEN t.tgparentid != 0",
            "END AS parent",
            "NULL AS parent",
        ),
    ),
    (
        "SELECT c.relchecks, c.relkind, c.relhasindex,",
        Adaptation::ReplaceRange("pg_catalog.array_to_string(c.reloptions", "x), ', ')", "''"),
    ),
    // psql's \dt+, whose sizes stay empty.
    (
        "SELECT n.nspname as \"Schema\", c.relname as \"Name\",",
        Adaptation::ReplaceRange(
            "pg_catalog.pg_size_pretty(pg_catalog.pg_table_size(",
            "))",
            "NULL",
        ),
    ),
    // pgbench's check for a partitioned pgbench_accounts.
    (
        "select o.n, p.partstrat, pg_catalog.count(i.inhparent) from pg_catalog.pg_class as c",
        Adaptation::Replace("SELECT 1, NULL, 0"),
    ),
    // pgJDBC, for a type that it has no entry for, such as jsonb. Every type is on the search path.
    (
        "SELECT typinput='pg_catalog.array_in'::regproc as is_array,",
        Adaptation::ReplaceRange(
            "typinput",
            "= typnamespace",
            "typcategory = 'A' AS is_array, typtype, typname, oid FROM pg_type, (SELECT 1 AS r) sp",
        ),
    ),
    (
        "SELECT pg_type.oid, typname FROM pg_catalog.pg_type LEFT JOIN (select ns.oid as nspoid,",
        Adaptation::ReplaceRange("LEFT", "= typnamespace", ", (SELECT 1 AS r) sp"),
    ),
    // pgJDBC's getPrimaryKeys, getImportedKeys and getExportedKeys, getIndexInfo and getSchemas.
    (
        "SELECT result.TABLE_CAT, result.TABLE_SCHEM, result.TABLE_NAME, result.COLUMN_NAME,",
        Adaptation::Sequence(&[
            KEY_POSITION,
            JOIN_INDEX_KEYS,
            replace_text(
                "information_schema._pg_expandarray(i.indkey) AS KEYS",
                "k.attnum AS KEY_ATTNUM",
            ),
            replace_text("(result.KEYS).x", "result.KEY_ATTNUM"),
        ]),
    ),
    (
        "SELECT NULL::text AS PKTABLE_CAT, pkn.nspname AS PKTABLE_SCHEM,",
        Adaptation::Sequence(&[
            replace_text("pka.attname", "pos.parent_column_name"),
            replace_text("fka.attname", "pos.column_name"),
            Adaptation::ReplaceRange(
                "CASE con.confupdtype",
                "AS DELETE_RULE",
                "CASE pos.on_update WHEN 'CASCADE' THEN 0 WHEN 'RESTRICT' THEN 1 WHEN 'SET NULL' THEN 2 \
                 WHEN 'SET DEFAULT' THEN 4 ELSE 3 END AS UPDATE_RULE, \
                 CASE pos.on_delete WHEN 'CASCADE' THEN 0 WHEN 'RESTRICT' THEN 1 WHEN 'SET NULL' THEN 2 \
                 WHEN 'SET DEFAULT' THEN 4 ELSE 3 END AS DELETE_RULE",
            ),
            replace_text("pkic.relname", "NULL::text"),
            Adaptation::ReplaceRange(
                "pg_catalog.pg_namespace pkn,",
                "pkic.oid = con.conindid",
                "pg_constraint con JOIN (SELECT *, position AS n FROM pg_tenure_foreign_keys) pos ON pos.oid = con.oid \
                 JOIN pg_class pkc ON pkc.oid = con.confrelid JOIN pg_namespace pkn ON pkn.oid = pkc.relnamespace \
                 JOIN pg_class fkc ON fkc.oid = con.conrelid JOIN pg_namespace fkn ON fkn.oid = fkc.relnamespace \
                 WHERE con.contype = 'f'",
            ),
        ]),
    ),
    (
        "SELECT tmp.TABLE_CAT, tmp.TABLE_SCHEM, tmp.TABLE_NAME, tmp.NON_UNIQUE,",
        Adaptation::Sequence(&[
            KEY_POSITION,
            JOIN_INDEX_KEYS,
            Adaptation::ReplaceRange(
                "trim(both",
                "AS ASC_OR_DESC",
                "tmp.definition AS COLUMN_NAME, iif(tmp.is_descending, 'D', 'A') AS ASC_OR_DESC",
            ),
            replace_text(
                "i.indoption AS I_INDOPTION",
                "k.definition, k.is_descending",
            ),
        ]),
    ),
    (
        "SELECT nspname AS TABLE_SCHEM, NULL AS TABLE_CATALOG FROM pg_catalog.pg_namespace",
        Adaptation::ReplaceRange(
            "nspname <> 'pg_toast'",
            "'pg_toast_temp_'))",
            "nspname <> 'pg_temp'",
        ),
    ),
    // SQLAlchemy's reflection of keys, indexes and table options.
    (
        "SELECT attr.conrelid, array_agg(",
        Adaptation::Sequence(&[
            JSON_AGGREGATE,
            Adaptation::ReplaceRange("unnest(", "AS ord", "k.attnum AS attnum, k.position AS ord"),
            replace_text(
                "JOIN pg_catalog.pg_index ON",
                "JOIN pg_tenure_index_keys k ON k.indexrelid = conindid JOIN pg_catalog.pg_index ON",
            ),
        ]),
    ),
    (
        "SELECT pg_catalog.pg_index.indrelid, pg_catalog.pg_class.relname, pg_catalog.pg_index.indisunique,",
        Adaptation::Sequence(&[
            JSON_AGGREGATE,
            JSON_AGGREGATE,
            JSON_AGGREGATE,
            Adaptation::ReplaceRange(
                "CASE WHEN (idx.attnum",
                "AS element",
                "idx.definition AS element",
            ),
            Adaptation::ReplaceRange(
                "unnest(",
                "FROM pg_catalog.pg_index",
                "k.attnum AS attnum, 0 AS att_opclass, k.position AS ord, k.definition \
                 FROM pg_index JOIN pg_tenure_index_keys k USING (indexrelid)",
            ),
        ]),
    ),
    (
        "SELECT pg_catalog.pg_class.oid, pg_catalog.pg_class.relname, pg_catalog.pg_class.reloptions, NULL AS relhasoids,",
        Adaptation::ReplaceRange(
            "CASE WHEN",
            "= pg_catalog.pg_class.reltablespace",
            "NULL AS access_method_name, NULL AS tablespace_name, NULL AS parent_table_names FROM pg_class",
        ),
    ),
    // Django's introspection of constraints, indexes and relations.
    (
        "SELECT c.conname, array(SELECT attname FROM unnest(c.conkey)",
        Adaptation::ReplaceRange(
            "array(",
            "c.confkey[1])",
            "(SELECT column_names FROM pg_tenure_key_columns k WHERE k.oid = c.oid), c.contype, \
             (SELECT parent_name || '.' || parent_column_name FROM pg_tenure_foreign_keys f \
             WHERE f.oid = c.oid AND f.position = 1)",
        ),
    ),
    (
        "SELECT indexname, array_agg(attname ORDER BY arridx),",
        Adaptation::Sequence(&[
            Adaptation::ReplaceRange(
                "indexname",
                "attr.attnum = idx.key",
                "c2.relname, column_names, indisunique, indisprimary, orderings, 'btree', \
                 CASE WHEN has_expression THEN pg_get_indexdef(c2.oid) END, c2.reloptions \
                 FROM pg_index JOIN pg_tenure_key_columns k ON k.oid = indexrelid \
                 JOIN pg_class c2 ON c2.oid = indexrelid JOIN pg_class c ON c.oid = indrelid",
            ),
            Adaptation::ReplaceRange(") s2", "attoptions", ""),
        ]),
    ),
    (
        "SELECT a1.attname, c2.relname, a2.attname FROM pg_constraint con",
        Adaptation::ReplaceRange(
            "a1.attname",
            "con.confkey[1]",
            "f.column_name, c2.relname, f.parent_column_name FROM pg_constraint con \
             JOIN pg_tenure_foreign_keys f ON f.oid = con.oid AND f.position = 1 \
             JOIN pg_class c1 ON c1.oid = con.conrelid JOIN pg_class c2 ON c2.oid = con.confrelid",
        ),
    ),
    // ActiveRecord's list of types, and a table's primary key.
    (
        "SELECT t.oid, t.typname, t.typelem, t.typdelim, t.typinput, r.rngsubtype,",
        Adaptation::ReplaceRange("t.typinput = 'array_in(", "::regprocedure", "false"),
    ),
    (
        "SELECT a.attname FROM (SELECT indrelid, indkey, generate_subscripts(indkey, 1) idx",
        Adaptation::Sequence(&[
            Adaptation::ReplaceRange(
                "indkey,",
                "FROM pg_index",
                "k.attnum, k.position AS idx FROM pg_index JOIN pg_tenure_index_keys k USING (indexrelid)",
            ),
            replace_text("i.indkey[i.idx]", "i.attnum"),
        ]),
    ),
    // asyncpg, the first time that it meets an array type. It turns JIT off around its query.
    (
        "SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new",
        Adaptation::Replace("SELECT 'off' AS cur, 'off' AS new"),
    ),
    (
        "WITH RECURSIVE typeinfo_tree(",
        Adaptation::Replace(
            "SELECT t.oid, 'pg_catalog' AS ns, t.typname AS name, t.typtype AS kind, NULL AS basetype, \
             t.typelem AS elemtype, ',' AS elemdelim, NULL AS range_subtype, NULL AS attrtypoids, \
             NULL AS attrnames, 0 AS depth, NULL AS basetype_name, format_type(t.typelem, NULL) AS elemtype_name, \
             NULL AS range_subtype_name FROM pg_catalog.pg_type t WHERE t.oid = ANY($1::oid[])",
        ),
    ),
];

impl Adaptation {
    /// Returns `None` if `sql` lacks a text to replace.
    fn apply_to(&self, sql: &str) -> Option<String> {
        match *self {
            Self::Replace(replacement) => Some(replacement.into()),
            Self::ReplaceRange(first, last, replacement) => {
                let (head, rest) = sql.split_once(first)?;
                Some([head, replacement, rest.split_once(last)?.1].concat())
            }
            Self::Sequence(steps) => {
                (steps.iter()).try_fold(sql.to_owned(), |sql, step| step.apply_to(&sql))
            }
        }
    }
}

pub(crate) fn adapt_client_query(sql: &str) -> Cow<'_, str> {
    let mut candidates = ADAPTATIONS
        .iter()
        .filter(|(prefix, _)| has_prefix(sql, prefix));
    let adapted = candidates.find_map(|(_, adaptation)| adaptation.apply_to(sql));
    adapted.map_or(Cow::Borrowed(sql), |it| {
        keep_parameter_types(sql, it).into()
    })
}

/// Adds the casts of the parameters that only `original` has. asyncpg refuses a value of another type than the described one.
fn keep_parameter_types(original: &str, adapted: String) -> String {
    let kept_texts = HashSet::<_>::from_iter(Lexer::new(&adapted).map(|it| it.text));
    let mut casts = Vec::new();
    for [parameter, operator, name] in Vec::from_iter(Lexer::new(original)).array_windows() {
        if parameter.kind == Kind::Parameter
            && operator.text == "::"
            && !kept_texts.contains(parameter.text)
        {
            casts.push(&original[parameter.start..name.get_end_offset()]);
        }
    }
    match casts.is_empty() {
        true => adapted,
        false => format!(
            "WITH unused_parameters AS (SELECT {}) {adapted}",
            casts.join(", ")
        ),
    }
}

/// Ignores whitespace, which differs between a client's versions.
fn has_prefix(sql: &str, prefix: &str) -> bool {
    let is_significant = |byte: &u8| !byte.is_ascii_whitespace();
    let mut bytes = sql.bytes().filter(is_significant);
    prefix
        .bytes()
        .filter(is_significant)
        .all(|expected| bytes.next() == Some(expected))
}
