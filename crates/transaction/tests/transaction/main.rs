//! Compares each structure with SQLite or with a simple model.

mod key_order;

use tenure_engine as _;
