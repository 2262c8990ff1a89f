// The reader's place in a view: how far it was scrolled, and the lines that it showed. Going back restores both,
// since asking again about "the last 15 minutes" would put other lines in that place.
import { route, visit } from './route';

interface Place {
  top: number;
  shown: Map<string, unknown>;
}

const mostPlaces = 8;

/** By address, the most recent last. */
const places = new Map<string, Place>();
/** What the view showed when it was left, if the reader has just come back. Each value is given out once. */
let left = new Map<string, unknown>();
/** Where the view is held while it loads, until the reader scrolls. */
let held: number | undefined;

function here(): Place {
  const place = places.get(location.hash) ?? { top: 0, shown: new Map() };
  places.delete(location.hash);
  places.set(location.hash, place);
  if (places.size > mostPlaces) places.delete(places.keys().next().value!);
  return place;
}

/** Notes what a part of the view shows. */
export const leave = (name: string, shown: unknown) => void here().shown.set(name, shown);

/** What a part showed, if the reader has come back to the middle of it. */
export function comeBack<T>(name: string): T | undefined {
  const shown = left.get(name) as T | undefined;
  left.delete(name);
  return shown;
}

/** Loads an answer, unless the reader has come back to one. */
export async function keepingPlace<T>(name: string, load: () => Promise<T>, signal: AbortSignal): Promise<T> {
  const answer = comeBack<T>(name) ?? (await load());
  if (!signal.aborted) leave(name, answer);
  return answer;
}

history.scrollRestoration = 'manual';
route.listen(({ returned }) => {
  const { top, shown } = here();
  held = returned && top > 0 ? top : undefined;
  left = new Map(held === undefined ? [] : shown);
});
visit.listen(() => places.clear());
addEventListener('scroll', () => (here().top = held ?? scrollY), { passive: true });
for (const event of ['wheel', 'keydown', 'pointerdown']) addEventListener(event, () => (held = undefined), true);
new ResizeObserver(() => held !== undefined && scrollTo(0, held)).observe(document.body);
