// The tests share one node and one browser, and run in this order.
import './metrics.js';
import './logs.js';
import './live.js';
import './traces.js';
import './services.js';
import './find.js';
import './cluster.js';
import './people.js';
import './silences.js';
import './operating.js';
