//! The switches of the optimizer. Cluster version 7 enables all, and tests compare results with and without each.

use std::ops::BitOr;
use std::sync::LazyLock;

use tenure_protocol::ClusterVersion;

/// A decimal mask of the optimizations that this process omits, so that a benchmark can measure each by itself.
const DISABLED_MASK_VARIABLE: &str = "TENURE_DISABLED_OPTIMIZATIONS";

/// A set of optimizations. The engine's `optimizations.h` repeats those that SQLite implements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Optimizations(u32);

impl Optimizations {
    pub const NONE: Self = Self(0);
    pub const HASHED_GROUPS: Self = Self(0x1);
    pub const LOOKUP_COSTS: Self = Self(0x2);
    pub const LIMITED_PLANS: Self = Self(0x4);
    pub const EXPRESSION_KEYS: Self = Self(0x8);
    pub const CORRELATED_INDEXES: Self = Self(0x10);
    pub const RIGHT_JOIN_INDEXES: Self = Self(0x20);
    /// For tests: a hash table has space for only a few groups.
    pub const FORCE_SMALL_GROUP_TABLE: Self = Self(0x40);
    /// For tests: a condition with two forms gets the rewritten one, whatever it costs.
    pub const FORCE_SECOND_FORMS: Self = Self(0x80);
    pub const SEMI_JOINS: Self = Self(0x100);
    pub const IMPLIED_CONDITIONS: Self = Self(0x200);
    pub const SUBQUERY_KEYS: Self = Self(0x400);
    pub const FIRST_ROWS: Self = Self(0x800);
    pub const EXTREMES: Self = Self(0x1000);
    pub const INLINED_FUNCTIONS: Self = Self(0x2000);
    pub const SELECTED_PERCENTILES: Self = Self(0x4000);
    pub const STABLE_CONSTANTS: Self = Self(0x8000);
    pub const OUTER_JOINS: Self = Self(0x1_0000);
    pub const COLLATED_DISJUNCTIONS: Self = Self(0x2_0000);
    /// All but those for tests.
    pub const ALL: Self = Self(0x3_ff3f);

    /// A cursor that moves to a writer of the previous release must get the same plan there.
    pub fn for_version(version: ClusterVersion) -> Self {
        static DISABLED: LazyLock<Optimizations> = LazyLock::new(|| {
            let mask = std::env::var(DISABLED_MASK_VARIABLE).ok();
            Optimizations(mask.and_then(|it| it.parse().ok()).unwrap_or_default())
        });
        match version >= ClusterVersion(7) {
            true => Self::ALL.without(*DISABLED),
            false => Self::NONE,
        }
    }

    pub fn contains(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    #[must_use]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Tells SQLite's planner about these optimizations.
    pub(crate) fn append_comment(self, sql: &mut String) {
        if self != Self::NONE {
            sql.extend([
                " /*tenure:optimize ",
                itoa::Buffer::new().format(self.0),
                "*/",
            ]);
        }
    }
}

impl BitOr for Optimizations {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}
