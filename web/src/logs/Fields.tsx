import { useMemo } from 'preact/hooks';
import { whole } from '../lib/format';
import { go, href, route } from '../lib/route';
import { Card } from '../parts/bits';
import { levelLabel, type Entry } from './entries';
import { withFilter } from './logql';

const maxValues = 8;
const leading = ['service_name', levelLabel];

interface Field {
  name: string;
  counts: Map<string, number>;
}

function tally(entries: Entry[]): Field[] {
  const fields = new Map<string, Field>();
  for (const entry of entries) {
    for (const [name, value] of Object.entries(entry.fields)) {
      const field = fields.get(name) ?? { name, counts: new Map() };
      field.counts.set(value, (field.counts.get(value) ?? 0) + 1);
      fields.set(name, field);
    }
  }
  const rank = (field: Field) => Number(!leading.includes(field.name));
  return [...fields.values()].sort((a, b) => rank(a) - rank(b) || a.name.localeCompare(b.name));
}

/** The buttons that keep, or leave out, the lines that have a value. */
export function Filter({ query, name, value }: { query: string; name: string; value: string }) {
  const add = (operator: '=' | '!=') => () => {
    const { find, limit, live, every } = route.value.params;
    go(href('logs', { q: withFilter(query, name, operator, value), find, limit, live, every }));
  };
  return (
    <>
      <button class="plain value" title={`Only lines with ${name}=${value}`} onClick={add('=')}>
        {value}
      </button>
      <button
        class="plain exclude"
        aria-label={`Exclude ${name}=${value}`}
        title="Leave these lines out"
        onClick={add('!=')}
      >
        ≠
      </button>
    </>
  );
}

/** The fields of the lines shown, each with its commonest values. */
export function Fields({ query, entries }: { query: string; entries: Entry[] }) {
  const fields = useMemo(() => tally(entries), [entries]);
  return (
    <Card title="Fields" aside="of the lines shown">
      {fields.map(({ name, counts }) => (
        <details class="field" key={name} open={leading.includes(name)}>
          <summary>
            <span>{name}</span> <span class="dim">{whole(counts.size)}</span>
          </summary>
          {[...counts]
            .sort((a, b) => b[1] - a[1])
            .slice(0, maxValues)
            .map(([value, n]) => (
              <div class="share" key={value} style={{ '--share': `${(100 * n) / entries.length}%` }}>
                <Filter query={query} name={name} value={value} />
                <span class="dim">{whole(n)}</span>
              </div>
            ))}
        </details>
      ))}
    </Card>
  );
}
