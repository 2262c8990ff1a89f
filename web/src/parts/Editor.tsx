import {
  acceptCompletion,
  autocompletion,
  closeBrackets,
  closeBracketsKeymap,
  closeCompletion,
} from '@codemirror/autocomplete';
import { defaultKeymap, history, historyKeymap, insertNewlineAndIndent } from '@codemirror/commands';
import { bracketMatching, HighlightStyle, syntaxHighlighting } from '@codemirror/language';
import type { Extension } from '@codemirror/state';
import { EditorView, keymap, placeholder } from '@codemirror/view';
import { tags } from '@lezer/highlight';
import type { ComponentChildren } from 'preact';
import { useLayoutEffect, useRef } from 'preact/hooks';
import { useKeys } from '../lib/keys';
import { route, submit } from '../lib/route';

const colors = HighlightStyle.define([
  { tag: tags.string, color: 'var(--string)' },
  { tag: tags.number, color: 'var(--warn)' },
  { tag: tags.labelName, color: 'var(--accent)' },
  { tag: [tags.keyword, tags.modifier, tags.function(tags.variableName)], color: 'var(--keyword)' },
  { tag: [tags.comment, tags.operator], color: 'var(--dim)' },
]);

const look = EditorView.theme({
  '&.cm-focused': { outline: 'none' },
  '.cm-scroller': { fontFamily: 'var(--mono)', lineHeight: '20px' },
  '.cm-content': { padding: '6px 4px', caretColor: 'var(--text)' },
  '.cm-lintRange.cm-lintRange': { backgroundImage: 'none', textDecoration: 'underline wavy var(--bad) 1px' },
  // Chromium copies a background into an inline style when one types over it, which the page's policy forbids.
  '&.cm-focused .cm-matchingBracket, &.cm-focused .cm-nonmatchingBracket': { background: 'none' },
  '&.cm-focused .cm-matchingBracket': { outline: '1px solid var(--dim)' },
  '.cm-placeholder': { color: 'var(--dim)' },
  '.cm-tooltip': {
    background: 'var(--panel)',
    border: '1px solid var(--edge)',
    borderRadius: '6px',
    boxShadow: 'var(--shadow)',
  },
  '.cm-tooltip.cm-tooltip-autocomplete > ul': { fontFamily: 'var(--mono)', maxHeight: '20em' },
  '.cm-tooltip.cm-tooltip-autocomplete > ul > li': { padding: '4px 10px' },
  '.cm-tooltip-autocomplete ul li[aria-selected]': { background: 'var(--selected)', color: 'var(--text)' },
  '.cm-completionMatchedText': { textDecoration: 'none', color: 'var(--accent)', fontWeight: '600' },
  '.cm-completionDetail': { color: 'var(--dim)', fontStyle: 'normal' },
});

interface Props {
  query: string;
  label: string;
  hint: string;
  language: () => Extension;
  children?: ComponentChildren;
}

/** The editor of the parameter `q`. Enter runs the query, and Tab completes. */
export function Editor({ query, label, hint, language, children }: Props) {
  const host = useRef<HTMLDivElement>(null);
  const view = useRef<EditorView>(null);
  const run = () => {
    closeCompletion(view.current!);
    const q = view.current!.state.doc.toString().trim();
    // What narrowed the last query's answer does not hold for a new one.
    submit(q === route.value.params.q ? { q } : { q, find: undefined, only: undefined });
    return true;
  };

  useLayoutEffect(() => {
    // In a shadow root CodeMirror uses constructed style sheets, so the page's policy need not allow inline styles.
    const root = host.current!.attachShadow({ mode: 'open' });
    const keys = [
      { key: 'Enter', run, shift: insertNewlineAndIndent },
      { key: 'Tab', run: acceptCompletion },
    ];
    view.current = new EditorView({
      root,
      parent: root,
      extensions: [
        autocompletion({ icons: false, selectOnOpen: true }),
        keymap.of([...keys, ...closeBracketsKeymap, ...defaultKeymap, ...historyKeymap]),
        [history(), closeBrackets(), bracketMatching(), placeholder(hint), EditorView.lineWrapping],
        [syntaxHighlighting(colors), look, language(), EditorView.contentAttributes.of({ 'aria-label': label })],
      ],
    });
    return () => view.current!.destroy();
  }, []);

  useLayoutEffect(() => {
    const { state, dispatch } = view.current!;
    if (state.doc.toString().trim() === query) return;
    const insert = state.toText(query);
    dispatch({ changes: { from: 0, to: state.doc.length, insert }, selection: { anchor: insert.length } });
  }, [query]);

  useKeys({ '/': () => view.current!.focus() });

  return (
    <div class="querybar">
      <div class="editor" ref={host} />
      <button class="primary" onClick={run}>
        Run
      </button>
      {children}
    </div>
  );
}
