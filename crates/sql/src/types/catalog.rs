//! The types that only the catalog has. No stored column has one.

use tenure_protocol::statement::TypeOid;

use super::{Type, TypeInfo};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum CatalogType {
    /// `"char"`: text of at most one byte.
    Char,
    /// Text: integers separated by spaces.
    Int2Vector,
    /// Text: the expression's SQL, which a client gets only through `pg_get_expr`.
    NodeTree,
    /// Always NULL.
    AclItem,
    /// A relation's OID. In a result it is text instead: the OID, a space and the name.
    RegClass,
    /// A type's OID.
    RegType,
    /// Text: a function's name.
    RegProc,
}

const fn define_type(
    data_type: CatalogType,
    [oid, array_oid]: [u32; 2],
    size: i16,
    names: &'static [&'static str],
) -> (Type, TypeInfo) {
    let info = TypeInfo {
        oid: TypeOid(oid),
        array_oid: TypeOid(array_oid),
        size,
        names,
    };
    (Type::Catalog(data_type), info)
}

/// In the order of the variants.
pub(super) static CATALOG_TYPES: [(Type, TypeInfo); 7] = [
    define_type(CatalogType::Char, [18, 1002], 1, &["char", "\"char\""]),
    define_type(CatalogType::Int2Vector, [22, 1006], -1, &["int2vector"]),
    define_type(CatalogType::NodeTree, [194, 0], -1, &["pg_node_tree"]),
    define_type(CatalogType::AclItem, [1033, 1034], 12, &["aclitem"]),
    define_type(CatalogType::RegClass, [2205, 2210], 4, &["regclass"]),
    define_type(CatalogType::RegType, [2206, 2211], 4, &["regtype"]),
    define_type(CatalogType::RegProc, [24, 1008], 4, &["regproc"]),
];

impl Type {
    pub(crate) const REGCLASS: Self = Self::Catalog(CatalogType::RegClass);
    pub(crate) const REGTYPE: Self = Self::Catalog(CatalogType::RegType);

    /// `name` has the quotes that tell `"char"` from `char`.
    pub(crate) fn from_catalog_name(name: &str) -> Option<Self> {
        if let Some(element_name) = name.strip_suffix("[]") {
            return Self::from_catalog_name(element_name)?.to_array();
        }
        let mut types = CATALOG_TYPES.iter();
        Some(types.find(|(_, info)| info.get_display_name() == name)?.0)
    }

    pub(crate) fn is_object_identifier(self) -> bool {
        matches!(self, Self::Oid | Self::REGCLASS | Self::REGTYPE)
    }
}
