//! The logical replication stream that an import reads from PostgreSQL.

use tenure_postgres_import::pgoutput::decode_message;

use crate::Target;

const DATA_HEADER: &[u8; 25] = b"w012345670123456701234567";
const BODIES: [&[u8]; 8] = [
    b"B0123456701234567\0\0\0\x07",
    b"C\x00012345670123456701234567",
    b"R\0\0\0\x01public\0t\0d\0\x02\x01id\0\0\0\0\x17\xff\xff\xff\xff\0n\0\0\0\0\x19\xff\xff\xff\xff",
    b"I\0\0\0\x01N\0\x02t\0\0\0\x011n",
    b"U\0\0\0\x01K\0\x02t\0\0\0\x011nN\0\x02t\0\0\0\x012u",
    b"D\0\0\0\x01O\0\x02t\0\0\0\x012t\0\0\0\x02\xc3\xa9",
    b"T\0\0\0\x02\x01\0\0\0\x01\0\0\0\x02",
    b"M\x0101234567prefix\0\0\0\0\x02ab",
];

pub const REPLICATION_MESSAGES: Target = Target {
    name: "replication-messages",
    run: |input| decode_message(input).is_ok(),
    list_seeds: || BODIES.map(|body| [DATA_HEADER, body].concat()).into(),
};
