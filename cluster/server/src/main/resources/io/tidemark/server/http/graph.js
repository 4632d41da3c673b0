// Draws relations in columns, each to the right of all that it reads.

const WIDTH = 230;
const HEIGHT = 44;
const GAP = 110;
const MARGIN = 10;
const NAME_LENGTH = 26;
export const STALE_SECONDS = 2;

export function add(parent, tag, attributes = {}, text = '') {
  const element = document.createElementNS(parent.namespaceURI, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.textContent = text;
  return parent.appendChild(element);
}

export function seconds(value) {
  return value === null ? 'unknown' : `${Number(value).toFixed(2)} s`;
}

/**
 * Returns the columns' slots. A slot is a relation's box, or a lane in which an edge crosses that
 * column, so no edge runs behind a box that it has nothing to do with.
 */
function arrange(relations, dependencies) {
  const columns = [];
  const routes = new Map();
  const place = slot => {
    (columns[slot.column] ??= []).push(slot);
    return slot;
  };
  const reach = (route, column) =>
    route[column] ??= place({column, height: 0, inputs: [reach(route, column - 1)]});
  const edges = Map.groupBy(dependencies, edge => edge.relation);
  for (const relation of relations) {
    const inputs = (edges.get(relation.name) ?? []).filter(edge => routes.has(edge.input))
      .map(edge => routes.get(edge.input));
    const column = Math.max(-1, ...inputs.map(route => route.findIndex(Boolean))) + 1;
    const route = [];
    route[column] = place({relation, column, height: HEIGHT, inputs: inputs.map(input => reach(input, column - 1))});
    routes.set(relation.name, route);
  }
  const pull = ({inputs}) => inputs.reduce((sum, input) => sum + input.middle, 0) / (inputs.length || 1);
  for (const slots of columns) {
    let top = 1;
    for (const slot of slots.sort((a, b) => pull(a) - pull(b))) {
      Object.assign(slot, {left: 1 + slot.column * (WIDTH + GAP), top, middle: top + slot.height / 2});
      top += slot.height + MARGIN;
    }
  }
  return columns;
}

function drawBox(svg, {relation: {name, kind, staleness, age, flaw}, left, top}) {
  const box = add(svg, 'g', {transform: `translate(${left},${top})`, class: flaw || staleness > STALE_SECONDS ? 'stale' : ''});
  add(box, 'title', {}, name);
  add(box, 'rect', {width: WIDTH, height: HEIGHT});
  add(box, 'text', {x: 10, y: 18}, name.length > NAME_LENGTH ? `${name.slice(0, NAME_LENGTH - 1)}…` : name);
  add(box, 'text', {x: 10, y: 35, class: 'note'}, [kind, flaw, age === null ? null : seconds(age)].filter(Boolean).join(', '));
}

/** Each of the relations comes after its inputs, and has a `flaw` unless it is healthy, and the `age` to show. */
export function drawGraph(svg, relations, dependencies) {
  const columns = arrange(relations, dependencies);
  const slots = columns.flat();
  svg.replaceChildren();
  svg.setAttribute('width', Math.max(0, columns.length * (WIDTH + GAP) - GAP + 2));
  svg.setAttribute('height', Math.max(0, ...slots.map(slot => slot.top + slot.height + 2)));
  for (const slot of slots) {
    const {left, middle} = slot;
    for (const input of slot.inputs) {
      const bend = left - GAP / 2;
      const curve = `M${left - GAP},${input.middle} C${bend},${input.middle} ${bend},${middle} ${left},${middle}`;
      add(svg, 'path', {d: slot.relation ? curve : `${curve} h${WIDTH}`});
    }
    if (slot.relation) {
      drawBox(svg, slot);
    }
  }
}
