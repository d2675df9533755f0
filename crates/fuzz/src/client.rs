//! What a PostgreSQL client sends to a gateway.

use tenure_gateway::fuzz::{read_http_request, read_messages, read_startup};

use crate::{Target, block_on};

pub const STARTUP: Target = Target {
    name: "startup",
    run: |input| block_on(read_startup(input)),
    list_seeds: || {
        let parameters = b"user\0shop\0options\0-c TimeZone=UTC --statement-timeout=1s\0DateStyle\0ISO, MDY\0_pq_.x\0y\0\0";
        let startup = add_length(&[b"\0\x03\0\0", &parameters[..]].concat());
        let client_first = b"n,,n=,r=nonce";
        let size = (client_first.len() as u32).to_be_bytes();
        let exchange = [
            encode_message(
                b'p',
                &[b"SCRAM-SHA-256\0", &size[..], client_first].concat(),
            ),
            encode_message(
                b'p',
                b"c=biws,r=nonce,p=AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=",
            ),
        ];
        let login = [startup, exchange.concat()].concat();
        vec![
            [add_length(b"\x04\xd2\x16\x2f"), login.clone()].concat(),
            login,
        ]
    },
};

pub const MESSAGES: Target = Target {
    name: "client-messages",
    run: |input| block_on(read_messages(input)),
    list_seeds: || {
        let messages: [(u8, &[u8]); 9] = [
            (b'Q', b"SELECT 1\0"),
            (b'P', b"s\0SELECT $1\0\0\x01\0\0\0\x17"),
            (
                b'B',
                b"p\0s\0\0\x01\0\x01\0\x02\0\0\0\x01a\xff\xff\xff\xff\0\x01\0\0",
            ),
            (b'D', b"Pp\0"),
            (b'E', b"p\0\0\0\0\x01"),
            (b'C', b"Ss\0"),
            (b'd', b"1\t2\n"),
            (b'f', b"reason\0"),
            (b'S', b""),
        ];
        let messages = messages.map(|(tag, body)| encode_message(tag, body));
        [messages.concat()].into_iter().chain(messages).collect()
    },
};

/// The input is a connection string, a line feed, and the body of a `POST /sql`.
pub const HTTP_REQUESTS: Target = Target {
    name: "http-requests",
    run: |input| {
        let mut parts = input.splitn(2, |byte| *byte == b'\n');
        let [url, body] = [parts.next(), parts.next()].map(Option::unwrap_or_default);
        block_on(read_http_request(url, body))
    },
    list_seeds: || {
        let url =
            "postgresql://shop:p%40ss@host/shop?options=-c%20TimeZone%3DUTC&application_name=a";
        let bodies = [
            r#"{"query": "SELECT $1, $2, $3, $4", "params": ["\u00e9\n", -1.5e3, true, null]}"#,
            r#"{"queries": [{"query": "DELETE FROM t"}, {"query": "SELECT $1", "params": [1]}]}"#,
        ];
        bodies.map(|body| format!("{url}\n{body}").into()).into()
    },
};

fn add_length(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn encode_message(tag: u8, body: &[u8]) -> Vec<u8> {
    [vec![tag], add_length(body)].concat()
}
