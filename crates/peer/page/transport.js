// The part of a request that the page and its worker share.

const API = new URL("v1/", import.meta.url);
const EXACT_KEYS = new Set([
  ...["cost", "lower_bound", "cost_change", "cost_share", "connection_cost", "rate", "rounding"],
  ...["spent", "per_site_served", "revenue", "revenue_won", "revenue_forgone", "spend", "least_spend", "price"],
]);

/** Resolves with the request once it has ended, however that was. `fetch` would not tell how an upload moves. */
function exchange(token, path, { method = "GET", body, seconds = 120, signal }, responseType) {
  const request = Object.assign(new XMLHttpRequest(), { responseType });
  if (signal?.aborted) return request;
  return new Promise((resolve) => {
    let silence;
    const abort = () => request.abort();
    const moved = () => {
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

/**
 * Returns the reply as a `responseType`. An error's `kind` is the API's, or `silent` if the peer did not answer.
 * The request ends once no byte has moved for `seconds`, or when `signal` says so.
 */
export async function send(token, path, options, responseType) {
  const { status, response } = await exchange(token, path, options, responseType);
  if (status >= 200 && status < 300 && response) return response;
  // A refused connection, a silence and a torn reply all mean the same here.
  const silent = { error: "silent", message: "the peer does not answer" };
  const failure = await new Response(response).json().catch(() => silent);
  throw Object.assign(new Error(`${failure.message}`), { kind: failure.error });
}

const exact = (key, value, context) =>
  EXACT_KEYS.has(key) && typeof value === "number" ? (context?.source ?? `${value}`) : value;

/** Costs stay text, since they may have more digits than a float. */
export const parseExactly = (text) => JSON.parse(text, exact);
