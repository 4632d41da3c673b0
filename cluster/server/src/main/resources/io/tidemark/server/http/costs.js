// Ranks views by what they cost now. The cluster only has running totals.

const WINDOW_MILLIS = 60_000;
const SHOWN_VIEWS = 20;

export class RecentCosts {
  #samples = [];

  /** Takes rows that begin with a name and its CPU seconds, and returns the costliest with their cores. */
  rank({columns, rows}, millis) {
    const totals = new Map(rows.map(([name, total]) => [name, Number(total)]));
    this.#samples = [...this.#samples.filter(sample => millis - sample.millis <= WINDOW_MILLIS), {millis, totals}];
    const span = (millis - this.#samples[0].millis) / 1000;
    const ranked = rows.map(([name, ...rest]) => ({name, rest, used: this.#used(name)}))
      .sort((a, b) => b.used - a.used || b.rest[0] - a.rest[0]);
    return {
      columns: [columns[0], 'cores_now', ...columns.slice(1)],
      rows: ranked.slice(0, SHOWN_VIEWS).map(({name, rest, used}) => [name, span ? (used / span).toFixed(3) : '…', ...rest]),
    };
  }

  /** A total can fall, with a replacement or a new leader. */
  #used(name) {
    const totals = this.#samples.map(sample => sample.totals.get(name) ?? 0);
    return totals.slice(1).reduce((sum, total, i) => sum + Math.max(0, total - totals[i]), 0);
  }
}
