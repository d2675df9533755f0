//! The type registry: the rows of `pg_type`, and the types that are defined by data instead of a variant of [`Type`].
//!
//! To add a type, list it in [`REGISTERED_TYPES`] with its [`Representation`]. Codecs, casts and comparisons
//! depend only on that representation, and the type's array type follows from its row.

use std::sync::LazyLock;

use tenure_protocol::statement::TypeOid;

use crate::tsv::parse_rows;

/// A built-in type of PostgreSQL, other than an array type. Tenure need not support its values.
pub struct TypeDefinition {
    pub oid: TypeOid,
    /// The array type whose elements have this type, or [`TypeOid::UNSPECIFIED`].
    pub array_oid: TypeOid,
    pub name: &'static str,
    /// The name in messages and in `format_type`.
    pub display_name: &'static str,
    pub size: i16,
    pub kind: &'static str,
    pub category: &'static str,
    /// The type of a subscript's result.
    pub element_oid: u32,
    pub collation_oid: u32,
    pub is_preferred: bool,
    pub is_passed_by_value: bool,
    pub delimiter: &'static str,
    pub alignment: &'static str,
    pub storage: &'static str,
    /// The input, output, receive and send functions.
    pub function_oids: [u32; 4],
}

const FIRST_EXTENSION_OID: u32 = 16000;

/// In the order of their OIDs. `scripts/update-builtin-catalog` writes the first file. Each type in the second has the name
/// of its extension, and an OID of Tenure's choice from [`FIRST_EXTENSION_OID`] on.
pub static BUILTIN_TYPES: LazyLock<Vec<TypeDefinition>> = LazyLock::new(|| {
    parse_rows(
        concat!(
            include_str!("builtin_types.tsv"),
            include_str!("extension_types.tsv")
        ),
        |row| TypeDefinition {
            oid: TypeOid(row.take_number()),
            array_oid: TypeOid(row.take_number()),
            name: row.take_text(),
            display_name: row.take_text(),
            size: row.take_number(),
            kind: row.take_text(),
            category: row.take_text(),
            element_oid: row.take_number(),
            collation_oid: row.take_number(),
            is_preferred: row.take_flag(),
            is_passed_by_value: row.take_flag(),
            delimiter: row.take_text(),
            alignment: row.take_text(),
            storage: row.take_text(),
            function_oids: std::array::from_fn(|_| row.take_number()),
        },
    )
});

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RegisteredType {
    pub oid: TypeOid,
    pub representation: Representation,
    /// The length of a bit string, or -1.
    pub(super) modifier: i32,
}

/// How the values of a [`RegisteredType`] are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Representation {
    /// Text of at most one byte.
    Byte,
    /// An OID, whose text format is the name of its object.
    ObjectId,
    /// An array whose subscripts start at 0, and whose text format has spaces between the elements.
    Vector,
    /// Text that Tenure does not interpret.
    Opaque,
    /// The text format of an IP address or network, under a collation.
    Network,
    /// The text format.
    MacAddress,
    /// The text of a `tsvector` or `tsquery`, under a collation.
    TextSearch,
    /// Text that compares in lower case.
    Caseless,
    /// Text with the digit 0 or 1 for each bit.
    Bits,
    /// An unsigned integer of 32 bits.
    CommandId,
    /// A rowid, whose text format splits it into a block and an offset.
    RowId,
}

impl TypeDefinition {
    pub fn belongs_to_extension(&self) -> bool {
        self.oid.0 >= FIRST_EXTENSION_OID
    }
}

impl RegisteredType {
    pub(super) const fn new(type_oid: u32, representation: Representation) -> Self {
        Self {
            oid: TypeOid(type_oid),
            representation,
            modifier: -1,
        }
    }
}

#[rustfmt::skip]
const REGISTERED_TYPES: &[(Representation, &[&str])] = &[
    (Representation::Network, &["inet", "cidr"]),
    (Representation::MacAddress, &["macaddr"]),
    (Representation::Caseless, &["citext"]),
    (Representation::RowId, &["tid"]),
    (Representation::Bits, &["bit", "varbit"]),
    (Representation::CommandId, &["cid"]),
    (Representation::TextSearch, &["tsvector", "tsquery"]),
    (Representation::Byte, &["char"]),
    (Representation::ObjectId, &[
        "regclass", "regcollation", "regconfig", "regdictionary", "regnamespace", "regoper", "regoperator", "regproc",
        "regprocedure", "regrole", "regtype",
    ]),
    (Representation::Vector, &["int2vector", "oidvector"]),
    (Representation::Opaque, &[
        "aclitem", "anyarray", "pg_dependencies", "pg_lsn", "pg_mcv_list", "pg_ndistinct", "pg_node_tree", "void", "xid",
    ]),
];

pub(super) fn find_registered_type(type_oid: TypeOid) -> Option<RegisteredType> {
    let name = find_type_definition(type_oid)?.name;
    let (representation, _) = REGISTERED_TYPES
        .iter()
        .find(|(_, names)| names.contains(&name))?;
    Some(RegisteredType::new(type_oid.0, *representation))
}

pub fn find_type_definition(type_oid: TypeOid) -> Option<&'static TypeDefinition> {
    let index = BUILTIN_TYPES.binary_search_by_key(&type_oid.0, |it| it.oid.0);
    Some(&BUILTIN_TYPES[index.ok()?])
}

pub fn find_array_type(element_type: TypeOid) -> Option<TypeOid> {
    Some(find_type_definition(element_type)?.array_oid).filter(|it| *it != TypeOid::UNSPECIFIED)
}

pub fn find_element_type(array_type: TypeOid) -> Option<TypeOid> {
    (BUILTIN_TYPES.iter())
        .find(|it| it.array_oid == array_type && array_type != TypeOid::UNSPECIFIED)
        .map(|it| it.oid)
}

/// Precedes the OID that stands for the name of a type that is not built in.
pub const UNNAMED_TYPE_PREFIX: &str = "with OID ";

pub fn get_type_name(type_oid: TypeOid) -> String {
    match find_type_definition(type_oid) {
        Some(definition) => definition.display_name.to_owned(),
        None if let Some(element) = find_element_type(type_oid) => get_type_name(element) + "[]",
        None => format!("{UNNAMED_TYPE_PREFIX}{}", type_oid.0),
    }
}

/// Returns the size that a `RowDescription` reports: -1 for a type of variable length.
pub fn get_type_size(type_oid: TypeOid) -> i16 {
    find_type_definition(type_oid).map_or(-1, |definition| definition.size)
}

/// Such a type is in the schema `public`.
pub fn is_extension_type(name: &str) -> bool {
    BUILTIN_TYPES
        .iter()
        .any(|it| it.belongs_to_extension() && it.name == name)
}
