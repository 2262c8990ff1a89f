import { render } from 'preact';
import { App } from './App';
import { returnFromIssuer } from './lib/session';
import { theme } from './lib/store';
import './base.css';
import './parts/parts.css';
import './logs/logs.css';
import './traces/traces.css';
import './alerts/alerts.css';
import './services/services.css';
import './map/map.css';
import './find/find.css';

const applyTheme = () => {
  const system = matchMedia('(prefers-color-scheme: dark)').matches ? 'dark' : 'light';
  document.documentElement.dataset.theme = theme.value || system;
};
theme.listen(applyTheme);
applyTheme();

returnFromIssuer();
render(<App />, document.body);
