// The part of a request that the page and its worker share.

const API = new URL("v1/", import.meta.url);
const EXACT_KEYS = new Set([
  ...["cost", "lower_bound", "cost_change", "cost_share", "connection_cost", "rate", "rounding"],
  ...["spent", "per_site_served", "revenue", "revenue_won", "revenue_forgone", "spend", "least_spend", "price"],
]);

/**
 * Returns what `read` makes of the response. An error's `kind` is the API's, or `silent` if the peer did not answer.
 * `signal` ends the request early.
 */
export async function send(token, path, { method = "GET", body, seconds = 120, signal }, read) {
  let failure = { error: "silent", message: "the peer does not answer" };
  try {
    const response = await fetch(API + path, {
      method,
      body,
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.any([AbortSignal.timeout(seconds * 1000), signal].filter(Boolean)),
    });
    if (response.ok) return await read(response);
    failure = await response.json();
  } catch {
    // A refused connection, a timeout and a torn reply all mean the same here.
  }
  throw Object.assign(new Error(`${failure.message}`), { kind: failure.error });
}

const exact = (key, value, context) =>
  EXACT_KEYS.has(key) && typeof value === "number" ? (context?.source ?? `${value}`) : value;

/** Costs stay text, since they may have more digits than a float. */
export const parseExactly = (text) => JSON.parse(text, exact);
