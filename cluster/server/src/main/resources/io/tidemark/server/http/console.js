// Polls the system tables. Whatever comes from the cluster enters the page only as textContent.

import {drawGraph, seconds, STALE_SECONDS} from './graph.js';
import {RecentCosts} from './costs.js';
import {drawDay, PERIOD_SECONDS} from './plot.js';

const REFRESH_MILLIS = 1000;
const HISTORY_MILLIS = 5000;
const OUTDATED_MILLIS = 2500;
const TIMEOUT_MILLIS = 6000;
const RATE_SAMPLES = 5;
// Laying out many more takes the browser seconds, in which it renews no figures.
const SHOWN_VALUES = 5000;
// Refused by the gateway, or by the driver for want of a password.
const LOGIN_STATES = ['28P01', '28000', '08004'];
const OVERVIEW = `
  BEGIN READ ONLY;
  SELECT current_epoch() AS epoch, extract(epoch FROM now()) AS time, sum(next_offset) AS events
    FROM tidemark.source_offsets;
  SELECT name, kind, extract(epoch FROM staleness) AS staleness, suspended, state FROM tidemark.relations;
  SELECT relation, input FROM tidemark.dependencies;
  SELECT node, shard, operator FROM tidemark.progress WHERE holds_epoch_back;
  SELECT name, roles, state, CASE WHEN is_leader THEN 'yes' END AS leader, shards_led, copies_in_sync,
         busy_percent, hot_shards, detail
    FROM tidemark.nodes LEFT JOIN tidemark.progress ON node = name ORDER BY state = 'up', name;
  SELECT name, state, lag_events, error FROM tidemark.sources;
  SELECT name, round(100 * progress) AS percent, events_left, time_left FROM tidemark.builds;
  SELECT epoch, holder FROM tidemark.pins;
  SELECT name, kind, state, suspended, rejected_events, failing_rows, skipped_rows
    FROM tidemark.relations LEFT JOIN tidemark.failures USING (name)
    WHERE state <> 'live' OR rejected_events > 0 OR failing_rows > 0 OR skipped_rows > 0;
  COMMIT`;
const OUTPUTS = `
  SELECT name, state, sent_epoch, round(extract(epoch FROM age), 2) AS age_seconds, backlog_bytes, error FROM tidemark.sinks;
  SELECT name, state, age, oldest_time, newest_time, error FROM tidemark.backups`;
const TWO_COPIES = `SELECT value FROM tidemark.decisions WHERE name = 'shards_with_two_copies'`;
const LAST_DAY = `
  SELECT extract(epoch FROM now()), count(*) FROM tidemark.freshness;
  SELECT floor(extract(epoch FROM started_at) / ${PERIOD_SECONDS}) * ${PERIOD_SECONDS} AS time,
         max(extract(epoch FROM staleness)) AS staleness
    FROM tidemark.freshness GROUP BY 1;
  SELECT extract(epoch FROM started_at) AS started, extract(epoch FROM ended_at) AS ended, kind, subject, cause
    FROM tidemark.incidents ORDER BY ended_at IS NOT NULL, started_at DESC`;
const COSTS = `
  SELECT name, round(cpu_seconds::numeric, 3) AS cpu_seconds, rows_in, rows_out, memory_bytes, disk_bytes FROM tidemark.view_costs`;

const byId = id => document.getElementById(id);
const sleep = millis => new Promise(resolve => setTimeout(resolve, millis));
const fails = ({state, failing_rows}) => state === 'failing' || failing_rows > 0;
const isHeldUp = ({state, error}) => error !== null || state === 'paused';
const FIGURES = ['epoch', 'staleness', 'rate', 'lag', 'holder'];
const TABLES = ['nodes', 'sources', 'sinks', 'backups', 'builds', 'pins', 'incidents', 'costs'];

/** The current login, and all that is remembered for it. It is null while nobody is logged in. */
let session = null;

async function run(path, sql, {user, password}, signal) {
  const secret = String.fromCodePoint(...new TextEncoder().encode(`${user}:${password}`));
  try {
    const response = await fetch(path, {method: 'POST', headers: {Authorization: `Basic ${btoa(secret)}`}, body: sql, signal});
    return response.ok ? await response.json() : {error: await response.text() || response.statusText};
  } catch {
    return {error: 'This node does not answer.', unanswered: true};
  }
}

function poll(mine, sql) {
  return run('overview', sql, mine, AbortSignal.any([mine.ended.signal, AbortSignal.timeout(TIMEOUT_MILLIS)]));
}

/** Leaves sinks and backups out for a user without the right, which release 0.3.0 could not grant. */
async function pollOverview(mine) {
  const whole = await poll(mine, `${OVERVIEW};${OUTPUTS}`);
  const shown = whole.sqlstate === '42501' ? await poll(mine, OVERVIEW) : whole;
  const loggedIn = 'results' in whole;
  return shown.error ? {...whole, ...shown, loggedIn, results: null} : {...whole, loggedIn, results: shown.results};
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

/** Makes one node equal to another, and leaves alone what is the same, so a selection there lasts. */
function update(shown, wanted) {
  if (shown.isEqualNode(wanted)) {
    return;
  }
  if (!shown.cloneNode().isEqualNode(wanted.cloneNode())) {
    shown.replaceWith(wanted);
    return;
  }
  const [have, want] = [[...shown.childNodes], [...wanted.childNodes]];
  want.forEach((child, i) => have[i] ? update(have[i], child) : shown.append(child));
  have.slice(want.length).forEach(child => child.remove());
}

function showTable(id, result) {
  const wanted = byId(id).cloneNode();
  wanted.append(!result ? element('p', 'Unknown', 'error')
    : result.rows.length ? table(result, '') : element('p', 'None', 'note'));
  update(byId(id), wanted);
}

function objects({columns, rows} = {rows: []}) {
  return rows.map(row => Object.fromEntries(row.map((value, i) => [columns[i], value])));
}

function describeHolder({node, shard, operator}) {
  return [node, shard === null ? null : `shard ${shard}`, operator].filter(Boolean).join(', ');
}

function eventsPerSecond(now) {
  const samples = session.samples = [...session.samples.slice(-RATE_SAMPLES), now];
  const span = now.time - samples[0].time;
  return span > 0 ? Math.max(0, Math.round((now.events - samples[0].events) / span)).toLocaleString() : '…';
}

function eventsWaiting(sources) {
  return sources.some(source => source.error !== null || (source.lag_events === null && source.state === 'running'))
    ? 'unknown'
    : sources.reduce((sum, source) => sum + Number(source.lag_events), 0).toLocaleString();
}

function stalest(views, failing) {
  const ages = views.map(view => view.staleness).filter(age => age !== null);
  if (!ages.length) {
    return views.length ? 'unknown' : 'no views';
  }
  const unknown = views.length - ages.length;
  return seconds(Math.max(...ages)) + (unknown ? `, ${unknown} unknown` : '') + (failing ? `, ${failing} failing` : '');
}

function flawOf({state, rejected_events, failing_rows, skipped_rows}) {
  return state !== 'live' ? state
    : rejected_events > 0 ? `${rejected_events} rejected`
    : failing_rows > 0 ? `${failing_rows} failing` : `${skipped_rows} skipped`;
}

function troublesOf(nodes, sources, sinks, backups, relations, failures) {
  const stale = relations.filter(({kind, staleness}) => kind === 'materialized view' && staleness > STALE_SECONDS)
    .map(view => view.name);
  return [
    ...nodes.filter(({state, detail}) => state !== 'up' || detail !== null).map(({name, state, detail}) => `Node ${name} is ${state}. ${detail ?? ''}`),
    ...Object.entries({Source: sources, Sink: sinks, Backup: backups}).flatMap(([kind, all]) =>
      all.filter(isHeldUp).map(({name, state, error}) => `${kind} ${name} is ${state}${error === null ? '' : `: ${error}`}`)),
    ...stale.length ? [`These views trail by more than ${STALE_SECONDS} s: ${stale.join(', ')}`] : [],
    ...failures.filter(({suspended}) => suspended !== null).map(({name, suspended}) => `${name} is suspended: ${suspended}`),
    ...failures.filter(({state}) => state === 'behind').map(({name, kind}) =>
      kind === 'table' || kind === 'index' ? `${name} is behind` : `${name} is behind, and cannot be read until it has caught up`),
    ...failures.filter(fails)
      .map(({name, failing_rows}) => failing_rows > 0 ? `${name} fails for ${failing_rows} of its rows` : `${name} is failing; a query on it says why`),
    ...failures.filter(({skipped_rows}) => skipped_rows > 0).map(({name, skipped_rows}) => `${name} skips ${skipped_rows} of its rows`),
    ...failures.filter(({rejected_events}) => rejected_events > 0).map(({name, rejected_events}) => `Source ${name} has rejected ${rejected_events} of its events so far`),
  ];
}

function showOverview([now, relations, dependencies, holders, nodes, sources, builds, pins, failures, sinks, backups]) {
  const views = objects(relations).filter(({kind}) => kind === 'materialized view');
  const figures = {
    epoch: objects(now)[0].epoch,
    staleness: stalest(views, objects(failures).filter(fails).length),
    rate: eventsPerSecond(objects(now)[0]),
    lag: eventsWaiting(objects(sources)),
    holder: objects(holders).slice(0, 1).map(describeHolder)[0] ?? 'nobody',
  };
  Object.entries(figures).forEach(([id, text]) => byId(id).textContent = text);
  const flaws = new Map(objects(failures).map(failure => [failure.name, flawOf(failure)]));
  [...objects(sources), ...objects(sinks)].filter(isHeldUp).forEach(({name, state}) => flaws.set(name, state));
  // A sink's own staleness is that of what it has yet to send.
  const ages = new Map(objects(sinks).map(sink => [sink.name, sink.age_seconds]));
  const boxes = objects(relations).map(relation =>
    ({...relation, flaw: flaws.get(relation.name), age: relation.kind === 'sink' ? ages.get(relation.name) ?? null : relation.staleness}));
  drawGraph(byId('graph'), boxes, objects(dependencies));
  for (const [id, result] of Object.entries({nodes, sources, sinks, backups, builds, pins})) {
    showTable(id, result);
  }
  session.troubles = troublesOf(objects(nodes), objects(sources), objects(sinks), objects(backups), objects(relations), objects(failures));
  if ([relations, dependencies, failures].some(result => result.more)) {
    session.troubles.unshift('There are more relations than this page can show, so it may miss trouble.');
  }
  session.shownAt = Date.now();
}

function showLastDay({results, error}) {
  byId('dayTrouble').textContent = error ?? '';
  if (error) {
    byId('day').replaceChildren();
    showTable('incidents', null);
    return;
  }
  const [now, periods, incidents] = results;
  drawDay(byId('day'), Number(now.rows[0][0]), objects(periods), objects(incidents));
  showTable('incidents', {
    columns: ['started (UTC)', 'lasted', 'kind', 'subject', 'cause'],
    rows: incidents.rows.map(([started, ended, ...rest]) =>
      [new Date(started * 1000).toISOString().slice(0, 19).replace('T', ' '), ended === null ? 'goes on' : seconds(ended - started), ...rest]),
  });
}

function showCosts({results, error}) {
  if (error) {
    byId('costs').replaceChildren(element('p', error, 'error'));
  } else {
    showTable('costs', session.costs.rank(results[0], Date.now()));
  }
}

function noteCopies({results}) {
  const shards = objects(results?.[0])[0]?.value;
  session.copies = shards > 0 ? `${shards} shards commit on only two copies.` : null;
}

/** Renews one part of the page until the session ends. A grant that it lacks hides no other part. */
async function follow(mine, sql, show) {
  while (session === mine) {
    const answer = await poll(mine, sql);
    if (session === mine) {
      show(answer);
    }
    await sleep(HISTORY_MILLIS);
  }
}

function showTroubles(lines) {
  const text = lines.join('\n');
  // Writing the same text again would make a screen reader repeat it, and end a selection.
  if (byId('trouble').textContent !== text) {
    byId('trouble').textContent = text;
  }
}

/** Says what is wrong. It runs on a timer of its own, since a frozen node ends no request. */
function showState() {
  if (!session) {
    return;
  }
  const age = Date.now() - session.shownAt;
  const outdated = age > OUTDATED_MILLIS;
  byId('dashboard').classList.toggle('outdated', outdated);
  showTroubles(outdated
    ? [`These figures are stale: they are ${Math.round(age / 1000)} s old. ${session.error ?? 'This node does not answer.'}`]
    : [session.error ?? [], session.troubles, session.copies ?? []].flat());
}

/** Swaps a field for a new one. Setting its value would leave what was typed to undo and redo. */
function renew(id, value = '') {
  byId(id).replaceWith(Object.assign(byId(id).cloneNode(), {value}));
}

/** Ends the session, and takes all that its user typed or saw off the page. */
function logOut(reason) {
  // After a mistyped password the name stays for the next try.
  if (session?.accepted) {
    renew('user', byId('user').defaultValue);
    renew('password');
  }
  session?.ended.abort();
  session = null;
  [...FIGURES, ...TABLES, 'graph', 'day', 'dayTrouble', 'results', 'who'].forEach(id => byId(id).replaceChildren());
  renew('sql');
  showRunning(false);
  showLogin(true);
  showTroubles([reason]);
}

function showLogin(shown) {
  byId('login').hidden = !shown;
  byId('dashboard').hidden = byId('logout').hidden = shown;
}

/** Polls until the session ends. The login form stays until the gateway has accepted the user. */
async function logIn(user, password) {
  session?.ended.abort();
  const mine = session = {user, password, ended: new AbortController(), samples: [], troubles: [], costs: new RecentCosts()};
  while (session === mine) {
    const {loggedIn, results, node, sqlstate, error} = await pollOverview(mine);
    if (session !== mine) {
      return;
    }
    if (LOGIN_STATES.includes(sqlstate)) {
      return logOut(password ? error : '');
    }
    // Whoever typed the password may be gone by the time that a later try succeeds.
    if (password && !mine.accepted && !loggedIn) {
      return logOut(error);
    }
    mine.error = error;
    // A user whose overview is refused, for want of rights or in an overload, still gets the query box.
    if (loggedIn) {
      if (results) {
        showOverview(results.filter(result => result.columns));
      }
      byId('who').textContent = `${user} on ${node}`;
      if (!mine.accepted) {
        follow(mine, LAST_DAY, showLastDay);
        follow(mine, COSTS, showCosts);
        follow(mine, TWO_COPIES, noteCopies);
      }
      mine.accepted = true;
      showLogin(false);
    }
    showState();
    await sleep(REFRESH_MILLIS);
  }
}

function showRunning(running) {
  byId('run').disabled = running;
  byId('cancel').disabled = !running;
}

/** Returns a result's rows from `first` on, with buttons that turn the page if it has others. */
function resultPage(result, first, pageRows) {
  const {columns, rows, more} = result;
  const page = element('div');
  const note = element('p', more ? `The first ${rows.length} rows` : `Rows: ${rows.length}`, 'note');
  const shown = rows.slice(first, first + pageRows);
  const turn = (label, to) => Object.assign(element('button', label), {
    disabled: to < 0 || to >= rows.length,
    onclick: () => page.replaceWith(resultPage(result, to, pageRows)),
  });
  if (shown.length < rows.length) {
    note.append(`. Shown: ${first + 1} to ${first + shown.length}`, turn('Previous', first - pageRows), turn('Next', first + pageRows));
  }
  page.append(note, table({columns, rows: shown}, 'NULL'));
  return page;
}

function describeResults(results) {
  const columns = results.reduce((sum, result) => sum + (result.columns?.length ?? 0), 0);
  const pageRows = Math.ceil(SHOWN_VALUES / Math.max(1, columns));
  return results.map(result => result.columns
    ? resultPage(result, 0, pageRows)
    : element('p', result.rolledBack ? 'Rolled back.' : `Done. Rows changed: ${result.changed}`, 'note'));
}

byId('login').addEventListener('submit', event => {
  event.preventDefault();
  logIn(byId('user').value, byId('password').value);
  renew('user', byId('user').value);
  renew('password');
});

byId('logout').addEventListener('click', () => logOut(''));

byId('query').addEventListener('submit', async event => {
  event.preventDefault();
  const mine = session;
  // The node cancels a statement whose request is dropped.
  const cancelled = mine.statement = new AbortController();
  const sql = byId('sql').value;
  showRunning(true);
  byId('results').replaceChildren();
  const signal = AbortSignal.any([mine.ended.signal, cancelled.signal]);
  const check = await run('only-reads', sql, mine, signal);
  const {results, sqlstate, error, unanswered} = check.error ? check : await run('sql', sql, mine, signal);
  if (session !== mine) {
    return;
  }
  const reason = cancelled.signal.aborted ? 'Cancelled.' : error;
  const failure = unanswered && check.onlyReads === false
    ? `${reason} A change may have taken effect, so check before you run it again.`
    : sqlstate ? `${error} (${sqlstate})` : reason;
  byId('results').replaceChildren(...(error ? [element('p', failure, 'error')] : describeResults(results)));
  showRunning(false);
});

// A quick run has ended before the second click of a double click, which would run it again.
byId('run').addEventListener('click', event => {
  if (event.detail > 1) {
    event.preventDefault();
  }
});

byId('cancel').addEventListener('click', () => session.statement.abort());

byId('query').addEventListener('keydown', event => {
  if (event.key === 'Enter' && (event.ctrlKey || event.metaKey) && !event.repeat) {
    byId('run').click();
  }
});

setInterval(showState, REFRESH_MILLIS / 2);
logIn('tidemark', '');
