// The tests share one node and one browser, and run in this order.
import './metrics.js';
import './logs.js';
import './traces.js';
import './services.js';
import './find.js';
import './cluster.js';
import './open-bugs.js';
import './operating.js';
