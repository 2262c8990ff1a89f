import { useState } from 'preact/hooks';
import { useLoad } from '../lib/load';
import { clock } from '../lib/time';
import { Await } from '../parts/states';
import { levelOf, queryNeighbours, type Entry } from './entries';

const [fewest, most] = [10, 1000];

/** The lines of a stream on both sides of one, oldest first. */
export function Context({ query, entry }: { query: string; entry: Entry }) {
  const [each, setEach] = useState(fewest);
  const found = useLoad((signal) => queryNeighbours(query, entry, each, signal), [each]);
  return (
    <Await of={found}>
      {({ entries, marked }) => (
        <div class="context">
          <p class="dim">
            Up to {each} lines of its stream on each side, within an hour, oldest first.{' '}
            {each < most && (
              <button class="link" onClick={() => setEach(each * 10)}>
                Show more
              </button>
            )}
          </p>
          {entries.map((other) => (
            <div aria-current={marked.has(other.id)} class={levelOf(other.fields) === 'error' ? 'bad' : undefined}>
              <time>{clock(other.at)}</time>
              <span>{other.line}</span>
            </div>
          ))}
        </div>
      )}
    </Await>
  );
}
