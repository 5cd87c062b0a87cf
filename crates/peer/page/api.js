// Requests to the peer that served the page.

import { parseExactly, send } from "./transport.js";
import { forPage } from "./wording.js";

const TOKEN = "gridwise-token";

export const token = () => sessionStorage.getItem(TOKEN);
export const isSignedIn = () => token() !== null;
export const signOut = () => sessionStorage.removeItem(TOKEN);

/** Takes a token, or a whole client.toml. */
export function signIn(text) {
  const token = text.match(/^token\s*=\s*["'](.*)["']/m)?.[1] ?? text.trim();
  // A header holds only printable ASCII. Anything else must be refused by the peer, and not look like its silence.
  sessionStorage.setItem(TOKEN, token.slice(0, 200).replace(/[^ -~]/g, "?"));
}

/** A link to another peer's page that signs in there. */
export function withToken(link) {
  const url = new URL(link);
  const fragment = new URLSearchParams(url.hash.slice(1));
  fragment.set("token", token());
  return Object.assign(url, { hash: fragment });
}

/** Returns a blob. The options and the errors are those of `send`. */
export const request = (path, options = {}) =>
  send(token(), path, options, "blob").catch((error) => {
    throw Object.assign(error, { message: forPage(error.message) });
  });

export const json = async (path, options) => parseExactly(await (await request(path, options)).text());

/** For a reply that holds an instance: its JSON, with that as a blob in `file`. */
export async function withFile(path, options) {
  const reply = await request(`${path}?attached=true`, options);
  for (let bytes = 1 << 16; ; bytes *= 8) {
    const end = new Uint8Array(await reply.slice(0, bytes).arrayBuffer()).indexOf(10);
    if (end >= 0 || bytes > reply.size) return { ...JSON.parse(await reply.slice(0, end).text()), file: reply.slice(end + 1) };
  }
}
