//! The types of columns and expressions, and the form in which SQLite stores their values.
//!
//! Each type has one stored form. Under the type's collation, SQLite compares and sorts stored forms
//! as PostgreSQL does the values, so indexes and unique constraints need nothing else.

mod bound_name;
mod names;
mod oids;
mod registry;
mod user;

use std::fmt;
use std::sync::Arc;

use tenure_protocol::SqlError;
use tenure_protocol::statement::TypeOid;

pub use self::bound_name::{format_bound_qualifier, iter_used_types, parse_bound_qualifier};
pub use self::oids::{VOID, oid, *};
use self::registry::find_registered_type;
pub use self::registry::{
    BUILTIN_TYPES, RegisteredType, Representation, TypeDefinition, UNNAMED_TYPE_PREFIX,
    find_array_type, find_element_type, find_type_definition, get_type_name, get_type_size,
    is_extension_type,
};
pub use self::user::{
    DOMAIN_VALUE_NAME, Domain, DomainCheck, EnumLabel, Field, TypeBody, UserType,
    create_missing_oid_error, list_dropped_numbers,
};

/// The collation of `numeric`. The `sqlite3` shell has one with this name and order.
pub const NUMERIC_COLLATION: &str = "decimal";
pub const JSONB_COLLATION: &str = "jsonb";
pub const INTERVAL_COLLATION: &str = "interval";
/// Starts the name of each collation that cluster version 5 has added.
pub const VERSION_5_COLLATION_PREFIX: &str = "pg_";
pub(crate) const RECORD_COLLATION: &str = "pg_fields";
pub(crate) const NETWORK_COLLATION: &str = "pg_address";
pub(crate) const CASELESS_COLLATION: &str = "pg_caseless";

/// Without the quotes, the name means `bit(1)`.
pub const UNBOUNDED_BIT_NAME: &str = "\"bit\"";
pub(crate) const TSVECTOR_COLLATION: &str = "pg_tsvector";
pub(crate) const TSQUERY_COLLATION: &str = "pg_tsquery";

const ANY_CODE: i64 = 1;
const LEGACY_NUMERIC_CODE: i64 = 2;
/// The code of a user's type is its OID plus one of these. For an array, it is that of the elements plus the third.
const ENUM_CODE: i64 = 10_000_000_000;
const COMPOSITE_CODE: i64 = 2 * ENUM_CODE;
const USER_ARRAY_CODE: i64 = 10 * ENUM_CODE;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NumericModifier {
    pub precision: u16,
    pub scale: i16,
}

/// A type with its modifier. Each variant's comment gives its stored form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Type {
    /// The integer 0 or 1.
    Bool,
    Int2,
    Int4,
    Int8,
    Oid,
    /// A real that is exactly a 32-bit float.
    Float4,
    Float8,
    /// Text as PostgreSQL prints it, such as `-12.50`.
    Numeric(Option<NumericModifier>),
    Text,
    Name,
    Varchar(Option<u32>),
    /// Text, padded with spaces to the length.
    Char(Option<u32>),
    Bytea,
    /// `2024-05-06`, `infinity` or `-infinity`.
    Date,
    /// `07:08:09.5`. The modifier is the number of fractional digits.
    Time(Option<u8>),
    /// `2024-05-06 07:08:09.5`, `infinity` or `-infinity`.
    Timestamp(Option<u8>),
    /// Like `Timestamp`, in UTC.
    Timestamptz(Option<u8>),
    /// Text as PostgreSQL prints it by default, such as `1 mon -2 days +03:04:05.5`.
    Interval,
    /// Lower-case text with hyphens.
    Uuid,
    /// The text as sent.
    Json,
    /// Text as PostgreSQL prints it.
    Jsonb,
    /// A JSON array of stored forms, with blobs in hexadecimal. See `codec::array`.
    Array(ElementType),
    Registered(RegisteredType),
    /// The real that is the label's [`EnumLabel::key`].
    Enum(TypeOid),
    /// A JSON array of a header and the fields' stored forms. See `codec::record`.
    Record(RecordType),
    /// A `numeric` column of an unmarked table: an integer or a real.
    LegacyNumeric,
    /// SQLite's dynamic type: a value of any storage class.
    Any,
    /// The result of one of SQLite's JSON functions. Clients see `json`, and SQL sees `Any`.
    SqliteJson,
    /// A string literal, NULL or parameter that has not been given a type yet.
    Unknown,
}

/// The type of an array's elements, which is no array itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ElementType {
    oid: TypeOid,
    modifier: i32,
    /// A user's type is otherwise a composite one.
    is_enum: bool,
}

impl ElementType {
    const fn from_builtin(oid: TypeOid) -> Self {
        Self {
            oid,
            modifier: -1,
            is_enum: false,
        }
    }

    pub fn get_type(self) -> Type {
        match self.oid {
            _ if self.is_enum => Type::Enum(self.oid),
            TypeOid(FIRST_USER_OID..) => Type::Record(RecordType::Named(self.oid)),
            _ => (Type::from_oid(self.oid).expect("an array has elements of a supported type"))
                .with_modifier(self.modifier),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RecordType {
    /// The number, from 1, of the list of its fields in the statement's resolver. With 0, only a value knows them.
    Anonymous(u32),
    /// A composite type, or the row type of a relation.
    Named(TypeOid),
}

/// The types that have an OID of their own, without modifiers.
static BASE_TYPES: [Type; 21] = [
    Type::Int4,
    Type::Int8,
    Type::Text,
    Type::Bool,
    Type::Int2,
    Type::Oid,
    Type::Float4,
    Type::Float8,
    Type::NUMERIC,
    Type::Name,
    Type::Varchar(None),
    Type::Char(None),
    Type::Bytea,
    Type::Date,
    Type::TIME,
    Type::TIMESTAMP,
    Type::TIMESTAMPTZ,
    Type::Interval,
    Type::Uuid,
    Type::Json,
    Type::Jsonb,
];

/// The index in [`BASE_TYPES`] for each OID, because every parameter, check and result value needs it.
static BASE_TYPE_INDEXES: [u8; oid::JSONB.0 as usize + 1] = {
    let (mut indexes, mut index) = ([u8::MAX; _], 0);
    while index < BASE_TYPES.len() {
        indexes[BASE_TYPES[index].get_element_oid().0 as usize] = index as u8;
        index += 1;
    }
    indexes
};

/// Returns the user's type that has `type_oid` or whose array does, and whether the array does.
pub fn split_user_oid(type_oid: TypeOid) -> Option<(TypeOid, bool)> {
    let is_array =
        type_oid.0.checked_sub(FIRST_USER_OID)? % (ROW_TYPE_OFFSET + 1) == ARRAY_TYPE_OFFSET;
    let offset = u32::from(is_array) * (ROW_TYPE_OFFSET - ARRAY_TYPE_OFFSET);
    Some((TypeOid(type_oid.0.wrapping_add(offset)), is_array))
}

/// Returns the array type of the domain `element_oid`. An array of such arrays has the same type.
pub fn get_array_domain(element_oid: Option<TypeOid>) -> Option<TypeOid> {
    let (domain_oid, _) = split_user_oid(element_oid?)?;
    Some(TypeOid(domain_oid.0 - ROW_TYPE_OFFSET + ARRAY_TYPE_OFFSET))
}

impl Type {
    pub const NUMERIC: Self = Self::Numeric(None);
    pub const RECORD: Self = Self::Record(RecordType::Anonymous(0));
    pub const TIME: Self = Self::Time(None);
    pub const TIMESTAMP: Self = Self::Timestamp(None);
    pub const TIMESTAMPTZ: Self = Self::Timestamptz(None);
    pub(crate) const INT4_ARRAY: Self = Self::Array(ElementType::from_builtin(oid::INT4));
    pub(crate) const ACLITEM_ARRAY: Self = Self::Array(ElementType::from_builtin(TypeOid(1033)));
    pub(crate) const NAME_ARRAY: Self = Self::Array(ElementType::from_builtin(oid::NAME));
    pub const TEXT_ARRAY: Self = Self::Array(ElementType::from_builtin(oid::TEXT));
    pub const BYTE: Self = Self::Registered(RegisteredType::new(18, Representation::Byte));
    pub const VOID: Self = Self::Registered(RegisteredType::new(VOID.0, Representation::Opaque));
    pub(crate) const NODE_TREE: Self =
        Self::Registered(RegisteredType::new(194, Representation::Opaque));
    pub(crate) const LSN: Self =
        Self::Registered(RegisteredType::new(3220, Representation::Opaque));
    pub(crate) const XID: Self = Self::Registered(RegisteredType::new(28, Representation::Opaque));
    pub(crate) const INET: Self =
        Self::Registered(RegisteredType::new(869, Representation::Network));
    pub(crate) const CIDR: Self =
        Self::Registered(RegisteredType::new(650, Representation::Network));
    pub const CITEXT: Self = Self::Registered(RegisteredType::new(16000, Representation::Caseless));
    pub const BIT: Self = Self::Registered(RegisteredType::new(1560, Representation::Bits));
    pub const VARBIT: Self = Self::Registered(RegisteredType::new(1562, Representation::Bits));
    pub const CID: Self = Self::Registered(RegisteredType::new(29, Representation::CommandId));
    pub const TID: Self = Self::Registered(RegisteredType::new(27, Representation::RowId));
    pub const TSVECTOR: Self =
        Self::Registered(RegisteredType::new(3614, Representation::TextSearch));
    pub const TSQUERY: Self =
        Self::Registered(RegisteredType::new(3615, Representation::TextSearch));
    pub const REGCONFIG: Self = Self::create_object_id(3734);
    pub(crate) const BYTE_ARRAY: Self = Self::Array(ElementType::from_builtin(TypeOid(18)));
    pub(crate) const INT2_ARRAY: Self = Self::Array(ElementType::from_builtin(oid::INT2));
    pub(crate) const FLOAT4_ARRAY: Self = Self::Array(ElementType::from_builtin(oid::FLOAT4));
    pub const REGCLASS: Self = Self::create_object_id(2205);
    pub const REGPROCEDURE: Self = Self::create_object_id(2202);
    pub const REGTYPE: Self = Self::create_object_id(2206);

    pub const fn create_object_id(type_oid: u32) -> Self {
        Self::Registered(RegisteredType::new(type_oid, Representation::ObjectId))
    }

    /// Returns `None` for a user's type and for one that Tenure lacks, and `Unknown` for an unspecified one.
    #[inline]
    pub fn from_oid(type_oid: TypeOid) -> Option<Self> {
        let index = BASE_TYPE_INDEXES.get(type_oid.0 as usize);
        let base_type = index.and_then(|index| BASE_TYPES.get(usize::from(*index)));
        base_type.copied().or_else(|| Self::search_by_oid(type_oid))
    }

    #[cold]
    fn search_by_oid(type_oid: TypeOid) -> Option<Self> {
        match type_oid {
            TypeOid::UNSPECIFIED | UNKNOWN => Some(Self::Unknown),
            RECORD => Some(Self::RECORD),
            TypeOid(FIRST_USER_OID..) => None,
            _ if let Some(registered) = find_registered_type(type_oid) => {
                Some(Self::Registered(registered))
            }
            _ => Self::from_oid(find_element_type(type_oid)?)?.to_array(),
        }
    }

    /// Like [`Self::from_oid`], but finds a user's type, or the elements of an array of one, with `get_user_type`.
    #[inline]
    pub fn from_any_oid(
        type_oid: TypeOid,
        get_user_type: impl Fn(TypeOid) -> Result<Arc<UserType>, SqlError>,
    ) -> Result<Option<Self>, SqlError> {
        Ok(match split_user_oid(type_oid) {
            None => Self::from_oid(type_oid),
            Some((element_oid, true)) => get_user_type(element_oid)?.get_type().to_array(),
            Some(_) => Some(get_user_type(type_oid)?.get_type()),
        })
    }

    /// Returns the type that clients see.
    pub fn get_oid(self) -> TypeOid {
        match self {
            Self::Array(element) if element.oid.0 >= FIRST_USER_OID => {
                TypeOid(element.oid.0 - ROW_TYPE_OFFSET + ARRAY_TYPE_OFFSET)
            }
            Self::Array(_) => find_array_type(self.get_element_oid()).unwrap_or(oid::TEXT),
            _ => self.get_element_oid(),
        }
    }

    /// Like [`Self::get_oid`], but returns the elements' type for an array.
    pub const fn get_element_oid(self) -> TypeOid {
        match self {
            Self::Bool => oid::BOOL,
            Self::Int2 => oid::INT2,
            Self::Int4 => oid::INT4,
            Self::Int8 => oid::INT8,
            Self::Oid => oid::OID,
            Self::Float4 => oid::FLOAT4,
            Self::Float8 => oid::FLOAT8,
            Self::Numeric(_) | Self::LegacyNumeric => oid::NUMERIC,
            Self::Text | Self::Any | Self::Unknown => oid::TEXT,
            Self::Name => oid::NAME,
            Self::Varchar(_) => oid::VARCHAR,
            Self::Char(_) => oid::BPCHAR,
            Self::Bytea => oid::BYTEA,
            Self::Date => oid::DATE,
            Self::Time(_) => oid::TIME,
            Self::Timestamp(_) => oid::TIMESTAMP,
            Self::Timestamptz(_) => oid::TIMESTAMPTZ,
            Self::Interval => oid::INTERVAL,
            Self::Uuid => oid::UUID,
            Self::Json | Self::SqliteJson => oid::JSON,
            Self::Jsonb => oid::JSONB,
            Self::Registered(registered) => registered.oid,
            Self::Enum(type_oid) | Self::Record(RecordType::Named(type_oid)) => type_oid,
            Self::Record(_) => RECORD,
            Self::Array(element) => element.oid,
        }
    }

    /// Returns a built-in type whose size and alignment PostgreSQL also gives this one.
    pub fn get_storage_oid(self) -> TypeOid {
        match self {
            Self::Enum(_) => oid::OID,
            Self::Array(element) if element.is_enum => Self::INT4_ARRAY.get_oid(),
            _ => self.get_oid(),
        }
    }

    /// Returns the number that names this type, without its modifier, in a call of a run-time
    /// function. Stored schemas contain these numbers, so they cannot change.
    pub fn get_code(self) -> i64 {
        match self {
            Self::Any => ANY_CODE,
            Self::Enum(type_oid) => ENUM_CODE + i64::from(type_oid.0),
            Self::Record(RecordType::Named(type_oid)) => COMPOSITE_CODE + i64::from(type_oid.0),
            Self::Array(element) if element.oid.0 >= FIRST_USER_OID => {
                USER_ARRAY_CODE + element.get_type().get_code()
            }
            Self::LegacyNumeric => LEGACY_NUMERIC_CODE,
            _ => self.get_oid().0.into(),
        }
    }

    #[inline]
    pub fn from_code(code: i64) -> Option<Self> {
        match code {
            ANY_CODE => Some(Self::Any),
            LEGACY_NUMERIC_CODE => Some(Self::LegacyNumeric),
            ENUM_CODE.. => Self::from_user_code(code),
            _ => Self::from_oid(TypeOid(code.try_into().ok()?)),
        }
    }

    fn from_user_code(code: i64) -> Option<Self> {
        let type_oid = TypeOid(
            u32::try_from(code % ENUM_CODE)
                .ok()
                .filter(|it| *it >= FIRST_USER_OID)?,
        );
        let element = match code % USER_ARRAY_CODE - code % ENUM_CODE {
            ENUM_CODE => Self::Enum(type_oid),
            COMPOSITE_CODE => Self::Record(RecordType::Named(type_oid)),
            _ => return None,
        };
        if code < USER_ARRAY_CODE {
            Some(element)
        } else {
            element.to_array()
        }
    }

    /// Returns whether a stored form, read as a dynamic value, would not convert back to this type.
    pub fn has_internal_form(self) -> bool {
        matches!(self, Self::Array(_) | Self::Enum(_) | Self::Record(_))
    }

    /// Returns the type by which an operand selects an overload or a cast.
    pub fn to_operand_type(self) -> Self {
        match self {
            Self::SqliteJson => Self::Any,
            other => other,
        }
    }

    /// Returns the array type with these elements, or `None` if this is an array.
    pub fn to_array(self) -> Option<Self> {
        let oid = self.get_element_oid();
        let element = ElementType {
            oid,
            modifier: self.get_modifier(),
            is_enum: matches!(self, Self::Enum(_)),
        };
        (!matches!(self, Self::Array(_))
            && (oid.0 >= FIRST_USER_OID || find_array_type(oid).is_some()))
        .then_some(Self::Array(element))
    }

    /// Returns `None` unless this is an array or a vector.
    pub fn get_element_type(self) -> Option<Self> {
        match (self, self.get_representation()) {
            (Self::Array(element), _) => Some(element.get_type()),
            (_, Some(Representation::Vector)) => {
                Self::from_oid(TypeOid(find_type_definition(self.get_oid())?.element_oid))
            }
            _ => None,
        }
    }

    pub(crate) fn get_representation(self) -> Option<Representation> {
        match self {
            Self::Registered(registered) => Some(registered.representation),
            _ => None,
        }
    }

    /// Returns whether this is a registered type that a column can have.
    pub fn is_storable_registered(self) -> bool {
        matches!(
            self.get_representation(),
            Some(Representation::Network | Representation::MacAddress | Representation::Caseless)
        ) || self.is_bit_string()
            || matches!(
                self,
                Self::CID | Self::TSVECTOR | Self::TSQUERY | Self::REGCONFIG
            )
    }

    pub fn is_bit_string(self) -> bool {
        self.get_representation() == Some(Representation::Bits)
    }

    /// Returns whether this is one of the `reg*` types.
    pub fn is_object_name(self) -> bool {
        self.get_representation() == Some(Representation::ObjectId)
    }

    pub(crate) fn is_object_identifier(self) -> bool {
        self == Self::Oid || self.is_object_name()
    }

    /// Returns PostgreSQL's `atttypmod`.
    pub fn get_modifier(self) -> i32 {
        match self {
            Self::Numeric(Some(NumericModifier { precision, scale })) => {
                (i32::from(precision) << 16 | i32::from(scale) & 0x7ff) + 4
            }
            Self::Varchar(Some(length)) | Self::Char(Some(length)) => length as i32 + 4,
            Self::Time(Some(precision))
            | Self::Timestamp(Some(precision))
            | Self::Timestamptz(Some(precision)) => precision.into(),
            Self::Array(element) => element.modifier,
            Self::Registered(registered) => registered.modifier,
            _ => -1,
        }
    }

    /// The inverse of [`Self::get_modifier`].
    #[must_use]
    #[inline]
    pub fn with_modifier(self, modifier: i32) -> Self {
        let length = u32::try_from(modifier.saturating_sub(4)).ok();
        let precision = u8::try_from(modifier).ok();
        match self {
            Self::Numeric(_) => Self::Numeric(length.map(|bits| NumericModifier {
                precision: (bits >> 16) as u16,
                scale: ((bits & 0x7ff) ^ 0x400) as i16 - 0x400,
            })),
            Self::Varchar(_) => Self::Varchar(length),
            Self::Char(_) => Self::Char(length),
            Self::Time(_) => Self::Time(precision),
            Self::Timestamp(_) => Self::Timestamp(precision),
            Self::Timestamptz(_) => Self::Timestamptz(precision),
            Self::Array(element) => Self::Array(ElementType {
                modifier,
                ..element
            }),
            Self::Registered(registered) if self.is_bit_string() => {
                Self::Registered(RegisteredType {
                    modifier: modifier.max(-1),
                    ..registered
                })
            }
            other => other,
        }
    }

    #[must_use]
    pub fn without_modifier(self) -> Self {
        self.with_modifier(-1)
    }

    /// Returns the name in `pg_type`, or that of the elements. A cast gives its column this name.
    pub fn get_catalog_name(self) -> &'static str {
        find_type_definition(self.get_element_oid()).map_or("text", |definition| definition.name)
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    pub fn is_float(self) -> bool {
        matches!(self, Self::Float4 | Self::Float8)
    }

    pub fn is_number(self) -> bool {
        self.is_integer()
            || self.is_float()
            || matches!(self, Self::Numeric(_) | Self::LegacyNumeric)
    }

    pub fn is_string(self) -> bool {
        matches!(
            self,
            Self::Text | Self::Name | Self::Varchar(_) | Self::Char(_)
        ) || matches!(
            self.get_representation(),
            Some(Representation::Caseless | Representation::Byte | Representation::Opaque)
        )
    }

    pub fn is_temporal(self) -> bool {
        matches!(
            self,
            Self::Date | Self::Time(_) | Self::Timestamp(_) | Self::Timestamptz(_)
        )
    }

    /// Returns whether values can be compared, sorted and grouped.
    pub fn is_comparable(self) -> bool {
        match self {
            Self::Json => false,
            Self::Array(element) => element.get_type().is_comparable(),
            _ => true,
        }
    }

    /// Returns the SQLite affinity that leaves the stored form unchanged, or `""` for none.
    pub fn get_affinity(self) -> &'static str {
        match self {
            Self::Bool
            | Self::Int2
            | Self::Int4
            | Self::Int8
            | Self::Oid
            | Self::CID
            | Self::REGCONFIG => "INTEGER",
            Self::Float4 | Self::Float8 | Self::Enum(_) => "REAL",
            Self::Bytea => "BLOB",
            Self::LegacyNumeric => "NUMERIC",
            Self::Any => "",
            _ => "TEXT",
        }
    }

    /// Returns the collation that compares the stored form, unless that is SQLite's default.
    pub fn get_collation(self) -> Option<&'static str> {
        match self {
            Self::Numeric(_) => Some(NUMERIC_COLLATION),
            Self::Char(_) => Some("RTRIM"),
            Self::Jsonb => Some(JSONB_COLLATION),
            Self::Interval => Some(INTERVAL_COLLATION),
            Self::INET | Self::CIDR => Some(NETWORK_COLLATION),
            Self::CITEXT => Some(CASELESS_COLLATION),
            Self::TSVECTOR => Some(TSVECTOR_COLLATION),
            Self::TSQUERY => Some(TSQUERY_COLLATION),
            Self::Record(_) => Some(RECORD_COLLATION),
            Self::Array(element) if self.is_comparable() => {
                Some(element.get_type().get_array_collation())
            }
            _ => None,
        }
    }

    /// Returns the collation of an array with these elements.
    pub(crate) const fn get_array_collation(self) -> &'static str {
        match self {
            Self::Numeric(_) => "pg_decimal_elements",
            Self::Char(_) => "pg_padded_elements",
            Self::Jsonb => "pg_jsonb_elements",
            Self::Interval => "pg_interval_elements",
            Self::Record(_) => "pg_record_elements",
            Self::INET | Self::CIDR => "pg_address_elements",
            Self::CITEXT => "pg_caseless_elements",
            Self::TSVECTOR => "pg_tsvector_elements",
            Self::TSQUERY => "pg_tsquery_elements",
            _ => "pg_elements",
        }
    }

    /// Returns the SQLite expression `sql`, which has this type, as an operand of a comparison or as
    /// a sort key. SQLite passes a `COLLATE` in any subexpression upward, so that is overridden.
    pub fn collate(self, sql: String) -> String {
        let has_type_collation = |rest: &str| {
            let names = [
                NUMERIC_COLLATION,
                "RTRIM",
                JSONB_COLLATION,
                INTERVAL_COLLATION,
                VERSION_5_COLLATION_PREFIX,
            ];
            names.iter().any(|name| rest.starts_with(name))
        };
        match self.get_collation() {
            Some(collation) => format!("({sql} COLLATE {collation})"),
            // Even a number must lose it, because `CAST` to text keeps the collation of a subquery's column.
            None if sql.split(" COLLATE ").skip(1).any(has_type_collation) => {
                format!("({sql} COLLATE BINARY)")
            }
            None => sql,
        }
    }
}

/// Returns whether `name` is PostgreSQL's `"C"` collation or a synonym.
pub fn is_ascii_collation(name: &str) -> bool {
    ["c", "posix", "ucs_basic"]
        .iter()
        .any(|it| it.eq_ignore_ascii_case(name))
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = get_type_name(self.get_oid());
        match *self {
            Self::Numeric(Some(NumericModifier { precision, scale })) => {
                write!(formatter, "{name}({precision},{scale})")
            }
            Self::Varchar(Some(length)) | Self::Char(Some(length)) => {
                write!(formatter, "{name}({length})")
            }
            Self::Time(Some(precision))
            | Self::Timestamp(Some(precision))
            | Self::Timestamptz(Some(precision)) => {
                formatter.write_str(&name.replacen(' ', &format!("({precision}) "), 1))
            }
            Self::Registered(it) if it.modifier >= 0 => {
                write!(formatter, "{name}({})", it.modifier)
            }
            Self::Array(element) => write!(formatter, "{}[]", element.get_type()),
            Self::Any => formatter.write_str("any"),
            Self::Unknown => formatter.write_str("unknown"),
            _ => formatter.write_str(&name),
        }
    }
}
