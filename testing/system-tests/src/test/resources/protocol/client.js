// Moves a table while node-postgres holds a prepared statement, a cursor and a transaction on it.
const assert = require('assert');
const { Client } = require('pg');

const ROWS = 30000; // Enough that the cursor is still open on its engine at the flip.

async function main() {
  const [admin, client] = [new Client(), new Client()];
  await Promise.all([admin.connect(), client.connect()]);
  await admin.query(`CREATE TABLE moving_node (id int PRIMARY KEY, amount int, note text);
    INSERT INTO moving_node SELECT g, 0, repeat('x', 50) FROM generate_series(1, ${ROWS}) g`);
  const amount = { name: 'amount', text: 'SELECT amount FROM moving_node WHERE id = $1', values: [2] };
  for (const [turn, engine] of ['b', 'a'].entries()) {
    await client.query('BEGIN');
    assert.deepStrictEqual((await client.query(amount)).rows, [{ amount: turn }]);
    await client.query('UPDATE moving_node SET amount = amount + $1 WHERE id = $2', [1, 2]);
    await client.query('DECLARE scan CURSOR FOR SELECT id, note FROM moving_node WHERE id > $1 ORDER BY id', [0]);
    const first = await client.query('FETCH 10 FROM scan');
    await admin.query(`ALTER TABLE moving_node SET ENGINE ${engine}`);
    assert.deepStrictEqual((await client.query(amount)).rows, [{ amount: turn + 1 }]);
    const rest = await client.query('FETCH ALL FROM scan');
    assert.deepStrictEqual(first.rows.concat(rest.rows).map(row => row.id), Array.from({ length: ROWS }, (_, i) => i + 1));
    await client.query('COMMIT');
  }
  assert.deepStrictEqual((await admin.query(amount)).rows, [{ amount: 2 }]);
  await Promise.all([admin.end(), client.end()]);
  console.log('ok');
}

main().catch(error => {
  console.error(error);
  process.exit(1);
});
