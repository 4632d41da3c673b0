// Polls the system tables. Whatever comes from the cluster enters the page only as textContent.

import {drawGraph, seconds} from './graph.js';

const REFRESH_MILLIS = 1000;
const RATE_SAMPLES = 5;
// Refused by the gateway, or by the driver for want of a password.
const LOGIN_STATES = ['28P01', '28000', '08004'];
const OVERVIEW = `
  BEGIN READ ONLY;
  SELECT current_epoch() AS epoch, extract(epoch FROM now()) AS time, sum(next_offset) AS events
    FROM tidemark.source_offsets;
  SELECT name, kind, extract(epoch FROM staleness) AS staleness FROM tidemark.relations;
  SELECT relation, input FROM tidemark.dependencies;
  SELECT node, shard, operator FROM tidemark.progress WHERE holds_epoch_back;
  SELECT name, roles, state, CASE WHEN is_leader THEN 'yes' END AS leader, shards_led, copies_in_sync,
         busy_percent, hot_shards, detail
    FROM tidemark.nodes LEFT JOIN tidemark.progress ON node = name ORDER BY state = 'up', name;
  SELECT name, state, lag_events, error FROM tidemark.sources;
  SELECT name, round(100 * progress) AS percent, events_left, time_left FROM tidemark.builds;
  SELECT epoch, holder FROM tidemark.pins;
  COMMIT`;

const byId = id => document.getElementById(id);
let login = {user: 'tidemark', password: ''};
let samples = [];

async function run(sql) {
  const secret = String.fromCodePoint(...new TextEncoder().encode(`${login.user}:${login.password}`));
  try {
    const response = await fetch('sql', {method: 'POST', headers: {Authorization: `Basic ${btoa(secret)}`}, body: sql});
    return response.ok ? await response.json() : {error: await response.text()};
  } catch {
    return {error: 'This node does not answer.'};
  }
}

function element(tag, text = '', className = '') {
  return Object.assign(document.createElement(tag), {textContent: text, className});
}

function table({columns, rows}, nullText) {
  const all = element('table');
  all.createTHead().insertRow().append(...columns.map(name => element('th', name)));
  const body = all.createTBody();
  for (const row of rows) {
    body.insertRow().append(...row.map(value => value === null ? element('td', nullText, 'note') : element('td', value)));
  }
  return all;
}

function objects({columns, rows}) {
  return rows.map(row => Object.fromEntries(row.map((value, i) => [columns[i], value])));
}

function describeHolder({node, shard, operator}) {
  return [node, shard === null ? null : `shard ${shard}`, operator].filter(Boolean).join(', ');
}

function eventsPerSecond(now) {
  samples = [...samples.slice(-RATE_SAMPLES), now];
  const span = now.time - samples[0].time;
  return span > 0 ? Math.max(0, Math.round((now.events - samples[0].events) / span)).toLocaleString() : '…';
}

function showOverview([now, relations, dependencies, holders, nodes, sources, builds, pins]) {
  const views = objects(relations).filter(({kind}) => kind === 'materialized view');
  const ages = views.map(view => view.staleness);
  const figures = {
    epoch: objects(now)[0].epoch,
    staleness: ages.length ? seconds(ages.includes(null) ? null : Math.max(...ages)) : 'no views',
    rate: eventsPerSecond(objects(now)[0]),
    lag: objects(sources).reduce((sum, source) => sum + Number(source.lag_events), 0).toLocaleString(),
    holder: objects(holders).slice(0, 1).map(describeHolder)[0] ?? 'nobody',
  };
  Object.entries(figures).forEach(([id, text]) => byId(id).textContent = text);
  drawGraph(byId('graph'), objects(relations), objects(dependencies));
  for (const [id, result] of Object.entries({nodes, sources, builds, pins})) {
    byId(id).replaceChildren(result.rows.length ? table(result, '') : element('p', 'None', 'note'));
  }
}

async function refresh() {
  const {results, sqlstate, error} = await run(OVERVIEW);
  const needsLogin = LOGIN_STATES.includes(sqlstate);
  byId('login').hidden = !needsLogin;
  byId('dashboard').hidden = needsLogin;
  byId('who').textContent = needsLogin ? '' : login.user;
  byId('trouble').textContent = needsLogin && !login.password ? '' : error ?? '';
  if (!error) {
    showOverview(results.filter(result => result.columns));
  }
  if (!needsLogin) {
    setTimeout(refresh, REFRESH_MILLIS);
  }
}

function describeResult(result) {
  if (!result.columns) {
    return [element('p', `Done. Rows changed: ${result.changed}`, 'note')];
  }
  const count = result.rows.length;
  return [table(result, 'NULL'), element('p', result.more ? `The first ${count} rows` : `Rows: ${count}`, 'note')];
}

byId('login').addEventListener('submit', event => {
  event.preventDefault();
  login = {user: byId('user').value, password: byId('password').value};
  byId('password').value = '';
  refresh();
});

byId('query').addEventListener('submit', async event => {
  event.preventDefault();
  byId('run').disabled = true;
  const {results, sqlstate, error} = await run(byId('sql').value);
  const failure = () => element('p', sqlstate ? `${error} (${sqlstate})` : error, 'error');
  byId('results').replaceChildren(...(error ? [failure()] : results.flatMap(describeResult)));
  byId('run').disabled = false;
});

byId('sql').addEventListener('keydown', event => {
  if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) {
    byId('run').click();
  }
});

refresh();
