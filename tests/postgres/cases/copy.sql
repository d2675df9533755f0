-- The header is the first line, and must be UTF-8 too.
CREATE TABLE t (a text, b text);
-- data in UTF-16: "\ufeffa,b\r\n1,2\r\n"
COPY t FROM STDIN CSV HEADER;
-- data in UTF-16: "\ufeffa,b\n1,2\n"
COPY t FROM STDIN CSV HEADER;
-- data in UTF-16: "\ufeffa"
COPY t FROM STDIN CSV HEADER;
-- data: "\n1,2\n3,4\n"
COPY t FROM STDIN CSV HEADER;

-- An error names the line and the column.
CREATE TABLE t (id int PRIMARY KEY, name varchar(3), price numeric(4, 2));
-- data: "1\ta\t1\nx\tb\t2\n"
COPY t FROM STDIN;
-- data: "id,name,price\n1,a,1\n2,long,2\n"
COPY t FROM STDIN CSV HEADER;
-- data: "1,a,1\n2,\"a\nb\",1\n3,b,100\n"
COPY t FROM STDIN CSV;
-- data: "1,a\n"
COPY t FROM STDIN CSV;
-- data: "1,a,1.005\n1,b,2\n"
COPY t FROM STDIN CSV;
-- data: "1.005,1\n"
COPY t (price, id) FROM STDIN CSV;
COPY t TO STDOUT;
COPY t (missing) TO STDOUT;

-- Control characters are escaped.
COPY (SELECT E'\b\f\n\r\t\013\\', '\.', '') TO STDOUT;
COPY (SELECT '\.', '', NULL, 'a"b') TO STDOUT CSV;
COPY (SELECT '\.') TO STDOUT CSV;

CREATE TABLE t (s text);
-- data: "a\\.b\n"
COPY t FROM STDIN;
-- data: "a\\\\.b\n"
COPY t FROM STDIN;

-- All lines end like the first, and only an escaped or quoted carriage return is data.
CREATE TABLE t (a text);
-- data: "a\nb\rc\n"
COPY t FROM STDIN CSV;
-- data: "a\nb\rc\n"
COPY t FROM STDIN;
-- data: "a\nb\r\n"
COPY t FROM STDIN;
-- data: "a\r\nb\n"
COPY t FROM STDIN CSV;
-- data: "c\r\n\"d\re\"\r\nf"
COPY t FROM STDIN CSV;
-- data: "g\\\r\nh\\\r\n"
COPY t FROM STDIN;
-- data: "i\\\\\r\nj\\"
COPY t FROM STDIN;
-- data: "k\n\\."
COPY t FROM STDIN CSV;
-- data: "l\n\\."
COPY t FROM STDIN;
