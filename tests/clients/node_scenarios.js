// Runs the scenario named by the argument on the server in PGHOST, and throws if it fails.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { Readable } = require("node:stream");
const { buffer } = require("node:stream/consumers");
const { pipeline } = require("node:stream/promises");
const { setTimeout: sleep } = require("node:timers/promises");
const { Client, Query } = require("pg");
const copyStreams = require("pg-copy-streams");
const Cursor = require("pg-cursor");

const ROW_COUNT = 10001;
const ALL_ROWS = "SELECT * FROM samples ORDER BY id";
const TOTALS = `SELECT bucket, count(*), sum(amount), avg(large), max(instant) FROM samples
  WHERE id > $1 AND amount < $2 AND day <> $3 AND code <> ALL($4) GROUP BY 1 ORDER BY 1`;

async function connect(columnarMode) {
  const client = new Client({ options: `-c lakeshared.columnar=${columnarMode}` });
  await client.connect();
  return client;
}

async function compareRows(pages, columns, query, expectedRowCount) {
  const { rows } = await columns.query({ ...query });
  assert.equal(rows.length, expectedRowCount);
  assert.deepEqual(rows, (await pages.query({ ...query })).rows);
}

function exportRows(client, sql) {
  return buffer(client.query(copyStreams.to(`COPY (${sql}) TO STDOUT BINARY`)));
}

const scenarios = {
  simple: (pages, columns) => compareRows(pages, columns, { text: ALL_ROWS }, ROW_COUNT),

  async prepared(pages, columns) {
    // The server considers a generic plan after five executions.
    for (let firstId = 0; firstId < 1200; firstId += 100) {
      const values = [firstId, "9000.505", "2020-02-02", ["1", "22"]];
      await compareRows(pages, columns, { name: "totals", text: TOTALS, values }, 4);
    }
  },

  binary(pages, columns) {
    const text = "SELECT id, bucket, flag, label FROM samples WHERE id > $1 ORDER BY id";
    return compareRows(pages, columns, { text, values: [9000], binary: true }, 1000);
  },

  async cursor(pages, columns) {
    const unfinishedCursor = columns.query(new Cursor("SELECT * FROM samples"));
    assert.equal((await unfinishedCursor.read(3)).length, 3);
    await unfinishedCursor.close();

    const cursor = columns.query(new Cursor("SELECT * FROM samples WHERE id >= $1", [0]));
    const rows = [];
    for (let batch; (batch = await cursor.read(333)).length > 0; ) {
      rows.push(...batch);
    }
    rows.sort((left, right) => left.id - right.id);
    assert.deepEqual(rows, (await pages.query(ALL_ROWS)).rows);
  },

  async copy_out(pages, columns) {
    assert.deepEqual(await exportRows(columns, ALL_ROWS), await exportRows(pages, ALL_ROWS));
  },

  async cancel(pages, columns) {
    let outcome;
    const query = new Query("TABLE endless_count", (error) => (outcome = error ?? "no error"));
    columns.query(query);
    // The server ignores a request that arrives before the query.
    for (await sleep(500); !outcome; await sleep(500)) {
      const canceller = new Client();
      canceller.cancel(columns, query);
      await once(canceller.connection, "end");
    }
    assert.equal(outcome.code, "57014");
    await scenarios.simple(pages, columns);
  },

  async write(pages, columns) {
    const data = await exportRows(pages, ALL_ROWS);
    const upload = columns.query(copyStreams.from("COPY uploads FROM STDIN BINARY"));
    await pipeline(Readable.from([data]), upload);
    assert.deepEqual(await exportRows(columns, "SELECT * FROM uploads ORDER BY id"), data);
  },
};

async function runScenario(name) {
  const clients = [await connect("off"), await connect("require")];
  await scenarios[name](...clients);
  await Promise.all(clients.map((client) => client.end()));
  console.log("passed");
}

runScenario(process.argv[2]);
