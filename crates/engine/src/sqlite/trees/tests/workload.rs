//! Random statements on a schema with every kind of B-tree.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub const SCHEMA: &str = "
CREATE TABLE item(id INTEGER PRIMARY KEY, code INT UNIQUE, rank INT NOT NULL UNIQUE,
    kind INT CHECK (kind <> 13), label TEXT, payload);
CREATE INDEX item_kind ON item(kind DESC, label COLLATE NOCASE);
CREATE UNIQUE INDEX item_label ON item(label COLLATE RTRIM) WHERE kind > 16;
CREATE INDEX item_remainder ON item(kind % 4, length(label) DESC);
CREATE INDEX item_payload ON item(payload);
CREATE TABLE pair(name TEXT COLLATE NOCASE, number INT, tag UNIQUE, kind INT, payload,
    PRIMARY KEY (name, number DESC)) WITHOUT ROWID;
CREATE INDEX pair_kind ON pair(kind, tag);
CREATE TABLE cell(id INTEGER PRIMARY KEY, x INT, y INT, amount TEXT COLLATE {numeric});
CREATE INDEX cell_position ON cell(x, y);
CREATE INDEX cell_amount ON cell(amount);
CREATE TABLE cell_copy(id INTEGER PRIMARY KEY, x INT, y INT, amount TEXT COLLATE {numeric});
CREATE INDEX cell_copy_position ON cell_copy(x, y);
CREATE TABLE event(id INTEGER PRIMARY KEY, code INT UNIQUE, kind INT, tripled AS (kind * 3));
CREATE INDEX event_tripled ON event(tripled);
CREATE TRIGGER event_update BEFORE UPDATE OF kind ON event BEGIN
    SELECT CASE new.kind WHEN 4 THEN raise(IGNORE) WHEN 5 THEN raise(ABORT, 'five') WHEN 6 THEN raise(FAIL, 'six') END;
    DELETE FROM event WHERE id = old.id + 1 AND kind % 2 = 0;
END;
CREATE TRIGGER event_insert AFTER INSERT ON event BEGIN
    UPDATE event SET code = code + 5000 WHERE id = new.id - 1 AND code < 5000;
END;
CREATE TRIGGER event_delete AFTER DELETE ON event BEGIN
    INSERT OR IGNORE INTO event(id, kind) SELECT old.id + 3, old.kind + 1 WHERE old.kind % 5 = 0;
END;
CREATE VIRTUAL TABLE document USING fts5(body);
CREATE VIRTUAL TABLE span USING rtree(id, low, high);
ANALYZE;
DELETE FROM sqlite_stat1;
INSERT INTO sqlite_stat1 VALUES ('cell', 'cell_position', '90000 3000 2');
ANALYZE sqlite_schema;";

pub const TABLES: [&str; 7] = [
    "item",
    "pair",
    "cell",
    "cell_copy",
    "event",
    "document",
    "span",
];

/// [`Workload::expand_template`] defines the placeholders.
const WRITES: &str = "
INSERT $o INTO item VALUES ($n, $n, $i, $k, $t, $b), ($n, $n, $i, $k, $t, $b) RETURNING id, kind
INSERT OR IGNORE INTO item VALUES ($i, $n, $i, $k, $t, $b), ($i, $n, $i, $k, $t, $b), ($i, $n, $i, $k, $t, $b)
INSERT INTO item VALUES ($n, $n, $i, $k, $t, $b) ON CONFLICT (code) DO UPDATE SET kind = excluded.kind ON CONFLICT (rank) DO UPDATE SET code = $n ON CONFLICT DO NOTHING RETURNING *
UPDATE $o item SET kind = (kind + 1) % 20 WHERE kind $c $k
UPDATE $o item SET id = id + $k WHERE id BETWEEN $i AND $i
UPDATE $o item SET rank = $i, payload = $b WHERE code = $i RETURNING rank
UPDATE $o item SET code = code + 1 WHERE code $c $i
UPDATE $o item SET rank = rank - 1, label = label WHERE rank $c $i
UPDATE $o item SET label = $t WHERE kind = $k OR code = $i
UPDATE $o item SET kind = (SELECT count(*) % 20 FROM item AS other WHERE other.kind < item.kind) WHERE id % 20 = $k
UPDATE $o item SET kind = cell.x FROM cell WHERE cell.id = item.id AND cell.y = $k
DELETE FROM item WHERE id = $i OR rank = $i
DELETE FROM item WHERE kind = $k RETURNING id
DELETE FROM item WHERE kind % 4 = $k AND length(label) = 2
INSERT $o INTO pair VALUES ($t, $k, $v, $k, $b), ($t, $k, $v, $k, $b)
INSERT INTO pair VALUES ($t, $k, $v, $k, $b) ON CONFLICT (name, number) DO UPDATE SET name = excluded.name, kind = kind + 1
UPDATE $o pair SET number = number + 1 WHERE name = $t
UPDATE $o pair SET kind = kind + 1, payload = $b WHERE name $c $t
UPDATE $o pair SET tag = $v, name = upper(name) WHERE kind = $k
DELETE FROM pair WHERE name = $t AND number $c $k
INSERT $o INTO cell VALUES ($n, $k, $k, $m), ($n, $k, $k, $m), ($n, $k, $k, $m)
INSERT OR IGNORE INTO cell SELECT id + $k, y, x, amount FROM cell WHERE id < $i
UPDATE cell SET amount = $m WHERE x = $k AND y IN ($k, $k, $k)
UPDATE cell SET y = (y + 7) % 20 WHERE x $c $k
DELETE FROM cell WHERE x = $k OR amount = $m
DELETE FROM cell_copy
INSERT $o INTO cell_copy SELECT * FROM cell
INSERT $o INTO event VALUES ($n, $n, $k), ($n, $n, $k)
UPDATE $o event SET kind = (kind + 1) % 20 WHERE tripled $c $k
UPDATE $o event SET code = $n, kind = $k WHERE id $c $i
DELETE FROM event WHERE kind = $k
INSERT OR REPLACE INTO document(rowid, body) VALUES ($i, '$w $w $w'), ($i, '$w')
INSERT INTO document(rowid, body) VALUES ($i, '$w $w'), ($i, '$w')
DELETE FROM document WHERE document MATCH '$w $w'
INSERT OR REPLACE INTO span VALUES ($i, $k, 20 + $i), ($i, $k, 20 + $i)
DELETE FROM span WHERE id IN ($i, $i)";

const QUERIES: &str = "
SELECT * FROM item WHERE id = $i
SELECT * FROM item WHERE id $c $i ORDER BY id $d LIMIT $k
SELECT id FROM item WHERE id $c $v ORDER BY id $d LIMIT 2
SELECT * FROM item WHERE code $c $v ORDER BY code $d LIMIT $k
SELECT id FROM item WHERE code IS NULL
SELECT id FROM item WHERE rank $c $i ORDER BY rank $d LIMIT 3
SELECT id FROM item WHERE (rank, id) $c ($i, $i) ORDER BY rank $d LIMIT 3
SELECT id, label FROM item WHERE kind = $k ORDER BY label COLLATE NOCASE $d LIMIT $k
SELECT id FROM item WHERE kind = $k AND label COLLATE NOCASE $c $t
SELECT id FROM item WHERE kind % 4 = $k ORDER BY length(label) $d
SELECT id FROM item WHERE label = $t COLLATE RTRIM AND kind > 16
SELECT id, payload FROM item WHERE payload $c $b ORDER BY payload $d LIMIT 3
SELECT id FROM item ORDER BY code $d NULLS LAST LIMIT $k
SELECT id FROM item WHERE kind = $k OR rank = $i OR id = $i
SELECT count(*) FROM item
SELECT count(*) FROM pair
SELECT (SELECT min(kind) FROM item), (SELECT max(id) FROM cell), (SELECT max(y) FROM cell WHERE x = $k)
SELECT item.id, pair.name FROM item LEFT JOIN pair USING (kind) WHERE item.id BETWEEN $i AND $i
SELECT cell.id, other.id FROM cell RIGHT JOIN cell_copy AS other ON (cell.x, cell.y) = (other.y, other.x) WHERE other.id < $k
SELECT count(*) FROM event, cell, cell_copy AS other WHERE cell.id = event.kind AND other.id = cell.y
SELECT DISTINCT x FROM cell
SELECT rank FROM item NOT INDEXED WHERE code $c $v AND kind BETWEEN $k AND '$k'
SELECT code FROM item NOT INDEXED WHERE label $c $v OR label IS NULL
SELECT kind FROM item NOT INDEXED WHERE label $c $v AND payload $c $v
SELECT id FROM item NOT INDEXED WHERE $v $c code AND label COLLATE NOCASE IN ($t, $t, $t)
SELECT label FROM item NOT INDEXED WHERE kind IN ($k, '$k', $k.0) AND code IS NULL
SELECT tag FROM pair WHERE number $c $k AND payload $c $v
SELECT id FROM cell_copy WHERE amount $c $m AND (y = $k OR y = $k)
SELECT code, tripled FROM event WHERE kind $c $k
SELECT item.id, cell.x FROM item LEFT JOIN cell ON cell.id = item.id AND cell.y $c $k AND item.kind $c $k
SELECT item.id FROM item LEFT JOIN event USING (id) WHERE event.code IS NULL AND item.id < $k
SELECT id, (SELECT count(*) FROM event WHERE event.kind $c item.kind) FROM item WHERE id < $k
SELECT (SELECT count(*) FROM cell_copy AS a, event WHERE event.kind = a.y AND event.id $c item.id) FROM item WHERE id < 4
SELECT id FROM item WHERE id < $k AND EXISTS (SELECT 1 FROM event WHERE kind = item.kind AND code $c $i)
SELECT * FROM cell WHERE y = $k
SELECT * FROM cell WHERE x IN ($k, $k) AND y IN (SELECT kind FROM item) ORDER BY x $d
SELECT id FROM cell WHERE amount $c $m ORDER BY amount $d LIMIT 4
SELECT * FROM cell_copy WHERE x IN ($k, $k, $k) AND y IN ($k, $k, $k, $k)
SELECT * FROM pair WHERE name = $t ORDER BY number $d
SELECT * FROM pair WHERE name = $t AND number $c $k
SELECT * FROM pair WHERE name $c $t ORDER BY name $d LIMIT $k
SELECT * FROM pair WHERE tag $c $v ORDER BY tag $d LIMIT 4
SELECT $i IN (SELECT code FROM item), $i NOT IN (SELECT rank FROM item), $t IN (SELECT name FROM pair)
SELECT * FROM event WHERE tripled $c $k
SELECT rowid FROM document WHERE document MATCH '$w' ORDER BY rowid $d
SELECT * FROM span WHERE low <= $k AND high >= $i ORDER BY id";

pub struct Workload {
    pub random: StdRng,
    pub key_count: u32,
}

impl Workload {
    pub fn generate_write(&mut self) -> String {
        self.choose_template(&Vec::from_iter(WRITES.trim().lines()))
    }

    pub fn generate_query(&mut self) -> String {
        self.choose_template(&Vec::from_iter(QUERIES.trim().lines()))
    }

    fn choose_template(&mut self, templates: &[&str]) -> String {
        let template = templates.choose(&mut self.random).unwrap();
        self.expand_template(template)
    }

    fn expand_template(&mut self, template: &str) -> String {
        let mut parts = template.split('$');
        let mut sql = parts.next().unwrap().to_owned();
        for part in parts {
            let (placeholder, text) = part.split_at(1);
            sql += &match placeholder {
                "i" => self.random.random_range(0..self.key_count).to_string(),
                "k" => self.random.random_range(0..20).to_string(),
                "n" => self.choose_template(&["$i", "$i", "$i", "NULL"]),
                "l" => self.choose_template(&["a", "b", "c", "A", "B", " "]),
                "t" => self.choose_template(&["'$l'", "'$l$l'"]),
                "m" => self.choose_template(&["'$k'", "'$k.0'", "'-$k.50'", "'NaN'"]),
                "v" => self.choose_template(&["$i", "$i.0", "$i.5", "$t", "NULL"]),
                "b" => self.choose_template(&["NULL", "$v", "x'00ff'", "x''", "$z"]),
                "z" => {
                    self.choose_template(&["zeroblob(500 * $k)", "printf('%.*c', 500 * $k, $t)"])
                }
                "o" => self.choose_template(&["", "", "OR IGNORE", "OR REPLACE", "OR FAIL"]),
                "c" => self.choose_template(&["<", "<=", "=", ">=", ">"]),
                "d" => self.choose_template(&["ASC", "DESC"]),
                "w" => self.expand_template("word$k"),
                _ => panic!("unknown placeholder ${placeholder}"),
            };
            sql += text;
        }
        sql
    }
}
