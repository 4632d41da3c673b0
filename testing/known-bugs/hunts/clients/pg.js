// The node-postgres side of drivers.py. It prints one line for each probe, which should be the same for PostgreSQL and Tidemark.
const {Client} = require('pg');
const values = [7, 2.5, 0.1, '007', 'ab ', true, 9007199254740993n, new Date('2027-01-04T03:30:00.999Z'), new Date('1800-01-01T00:00:00Z'), new Date('-000043-03-15T00:00:00Z'),
  Buffer.from([0, 0, 0, 1]), [1, null], ['a"', 'NULL'], [Buffer.from([1])], [new Date(0)], {a: [1]}, [{a: 1}], [], '', 1e21, NaN, null];
const types = ['int', 'bigint', 'real', 'numeric(30,1)', 'text', 'char(3)', 'varchar(2)', 'boolean', 'date', 'timestamp', 'timestamptz', 'time', 'interval', 'bytea', 'jsonb',
  'int[]', 'text[]', 'bytea[]', 'timestamptz[]', 'jsonb[]'];
(async () => {
  const client = new Client({host: '127.0.0.1', port: +process.argv[2], user: 'tidemark'});
  await client.connect();
  const probe = async (name, query) => console.log(name, '=>', await client.query({rowMode: 'array', ...query}).then(
    all => JSON.stringify([all].flat().map(r => [r.command, r.rowCount, r.rows, r.fields.map(f => f.dataTypeID)])), e => `error ${e.code} ## ${e.message.replace(/\n/g, ' ')}`));
  await client.query("SET TIME ZONE 'Asia/Kolkata'");
  for (const [t, type] of types.entries()) {
    await client.query(`CREATE TABLE n${t} (id int PRIMARY KEY, v ${type})`);
    for (const [i, v] of values.entries()) await probe(`${type} takes ${i}`, {name: `i${t}`, text: `INSERT INTO n${t} VALUES ($1, $2) RETURNING v`, values: [i, v]});
    for (const [i, v] of values.entries()) {
      await probe(`${type} finds ${i}`, {name: `f${t}`, text: `SELECT id FROM n${t} WHERE v = $1 ORDER BY 1`, values: [v]});
      await probe(`${type} any ${i}`, {text: `SELECT id FROM n${t} WHERE v = ANY ($1) ORDER BY 1`, values: [[v]]});
      await probe(`${type} coalesce ${i}`, {text: `SELECT coalesce($1, v) FROM n${t} ORDER BY id LIMIT 1`, values: [v]});
    }
    await probe(`${type} in pieces`, {text: `SELECT * FROM n${t} ORDER BY 1`, rows: 2});
  }
  await client.query('CREATE TABLE pieces (id int PRIMARY KEY)');
  await probe('write in pieces', {text: 'INSERT INTO pieces SELECT generate_series(1, 5) RETURNING 1', rows: 2});
  await probe('failing write in pieces', {text: 'INSERT INTO pieces VALUES (8), (1) RETURNING id', rows: 1});
  await client.end();
})();
