import { useRef } from 'preact/hooks';
import { useKeys } from '../lib/keys';

const keys = [
  ['f', 'Find anything'],
  ['s  m', 'Services, map'],
  ['1 … 6', 'Metrics, logs, traces, alerts, cluster, usage'],
  ['/', 'Go to the query'],
  ['Enter', 'Run it. With Shift, begin a new line'],
  ['Tab', 'Take a completion. Ctrl-Space offers them'],
  ['Esc', 'Leave the query, or close a menu'],
  ['t', 'Choose the time range'],
  ['[  ]  -', 'Earlier, later, zoom out'],
  ['r', 'Refresh'],
  ['l', 'Start or stop the live tail'],
  ['↑  ↓', 'Move among lines or spans'],
  ['←  →  z', 'Fold, unfold or zoom to a span'],
  ['d', 'Light or dark'],
];

export function Help() {
  const menu = useRef<HTMLDListElement>(null);
  useKeys({ '?': () => menu.current!.togglePopover() });
  return (
    <>
      <button popovertarget="help" class="quiet" aria-label="Keyboard shortcuts" title="Keyboard shortcuts  ?">
        ?
      </button>
      <dl id="help" popover="auto" class="menu keys" ref={menu}>
        {keys.map(([key, meaning]) => (
          <div>
            <dt>
              <kbd>{key}</kbd>
            </dt>
            <dd>{meaning}</dd>
          </div>
        ))}
      </dl>
    </>
  );
}
