// The part of a request that the page and its worker share.

const API = new URL("v1/", import.meta.url);
const EXACT_KEYS = new Set([
  ...["cost", "lower_bound", "cost_change", "cost_share", "connection_cost", "rate", "rounding"],
  ...["spent", "per_site_served", "revenue", "revenue_won", "revenue_forgone", "spend", "least_spend", "price"],
  ...["margin", "margin_change", "spent_change"],
]);
const USUAL_SECONDS = 120;
const RACE_AFTER_SECONDS = 20;
/** A tunnel takes a file at once, and it seems quiet while a slow line drains that. */
const SLOWEST_BYTES_PER_SECOND = 100_000;

/** One rival at a time, since a browser has few connections. */
let isRacing = false;

const succeeded = ({ status, response }) => status >= 200 && status < 300 && !!response;

/** Resolves with the request once it has ended, however that was. `fetch` would not tell how an upload moves. */
function exchange(token, path, { method = "GET", body, seconds = USUAL_SECONDS, signal, onMove }, responseType) {
  const request = Object.assign(new XMLHttpRequest(), { responseType });
  if (signal?.aborted) return request;
  return new Promise((resolve) => {
    let silence;
    const abort = () => request.abort();
    const moved = () => {
      onMove?.();
      clearTimeout(silence);
      silence = setTimeout(abort, seconds * 1000);
    };
    request.onloadstart = request.onprogress = request.upload.onprogress = moved;
    request.onloadend = () => {
      clearTimeout(silence);
      signal?.removeEventListener("abort", abort);
      resolve(request);
    };
    signal?.addEventListener("abort", abort);
    request.open(method, API + path);
    request.setRequestHeader("Authorization", `Bearer ${token}`);
    request.send(body);
  });
}

/** A quiet peer may be at work, or frozen behind an address that leads to others. So it is raced, ever more seldom. */
function race(token, path, options, responseType) {
  const over = new AbortController();
  const { signal } = over;
  // Safari 16 and Firefox 115 have no `AbortSignal.any`.
  options.signal?.addEventListener("abort", () => over.abort(), { signal });
  if (options.signal?.aborted) over.abort();
  let seconds = RACE_AFTER_SECONDS + (options.body?.size ?? options.body?.length ?? 0) / SLOWEST_BYTES_PER_SECOND;
  return new Promise((resolve) => {
    let quiet;
    const finish = (request) => {
      clearTimeout(quiet);
      resolve(request);
      over.abort();
    };
    const onMove = () => {
      clearTimeout(quiet);
      if (!signal.aborted) quiet = setTimeout(askAgain, seconds * 1000);
    };
    const askAgain = async () => {
      if (isRacing) return onMove();
      isRacing = true;
      const rival = await exchange(token, path, { ...options, seconds, signal }, responseType);
      isRacing = false;
      seconds *= 2;
      return succeeded(rival) ? finish(rival) : onMove();
    };
    Promise.resolve(exchange(token, path, { ...options, signal, onMove }, responseType)).then(finish);
  });
}

/**
 * Returns the reply as a `responseType`. An error's `kind` is the API's, or `silent` if the peer did not answer.
 * The request ends once no byte has moved for `seconds`, or when `signal` says so.
 */
export async function send(token, path, options, responseType) {
  const request = await ((options.seconds ?? USUAL_SECONDS) > RACE_AFTER_SECONDS ? race : exchange)(token, path, options, responseType);
  const { response } = request;
  if (succeeded(request)) return response;
  // A refused connection, a silence and a torn reply all mean the same here.
  const silent = { error: "silent", message: "the peer does not answer" };
  const failure = await new Response(response).json().catch(() => silent);
  throw Object.assign(new Error(`${failure.message}`), { kind: failure.error, questions: failure.questions });
}

const exact = (key, value, context) =>
  EXACT_KEYS.has(key) && typeof value === "number" ? (context?.source ?? `${value}`) : value;

/** Costs stay text, since they may have more digits than a float. */
export const parseExactly = (text) => JSON.parse(text, exact);
