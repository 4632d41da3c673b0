// Draws relations in columns, each to the right of all that it reads.

const WIDTH = 230;
const HEIGHT = 44;
const COLUMN = WIDTH + 110;
const ROW = HEIGHT + 10;
const NAME_LENGTH = 26;
const STALE_SECONDS = 2;

function add(parent, tag, attributes = {}, text = '') {
  const element = document.createElementNS(parent.namespaceURI, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.textContent = text;
  return parent.appendChild(element);
}

export function seconds(value) {
  return value === null ? 'unknown' : `${Number(value).toFixed(2)} s`;
}

/** Each of the relations comes after its inputs. */
export function drawGraph(svg, relations, dependencies) {
  const places = new Map();
  const heights = [];
  for (const {name} of relations) {
    const inputs = dependencies.filter(edge => edge.relation === name && places.has(edge.input));
    const column = Math.max(-1, ...inputs.map(edge => places.get(edge.input).column)) + 1;
    heights[column] = (heights[column] ?? 0) + 1;
    places.set(name, {column, x: 1 + column * COLUMN, y: 1 + (heights[column] - 1) * ROW});
  }
  svg.replaceChildren();
  svg.setAttribute('width', heights.length * COLUMN);
  svg.setAttribute('height', Math.max(0, ...heights) * ROW);
  for (const {relation, input} of dependencies.filter(edge => places.has(edge.input))) {
    const [from, to] = [places.get(input), places.get(relation)];
    const [x1, y1, x2, y2] = [from.x + WIDTH, from.y + HEIGHT / 2, to.x, to.y + HEIGHT / 2];
    add(svg, 'path', {d: `M${x1},${y1} C${x1 + 55},${y1} ${x2 - 55},${y2} ${x2},${y2}`});
  }
  for (const {name, kind, staleness} of relations) {
    const {x, y} = places.get(name);
    const box = add(svg, 'g', {transform: `translate(${x},${y})`, class: staleness > STALE_SECONDS ? 'stale' : ''});
    add(box, 'title', {}, name);
    add(box, 'rect', {width: WIDTH, height: HEIGHT});
    add(box, 'text', {x: 10, y: 18}, name.length > NAME_LENGTH ? `${name.slice(0, NAME_LENGTH - 1)}…` : name);
    add(box, 'text', {x: 10, y: 35, class: 'note'}, staleness === null ? kind : `${kind}, ${seconds(staleness)}`);
  }
}
