// Links to other peers, for when this one is down or cut off.

import * as api from "./api.js";
import { element, find, mirror, write } from "./dom.js";

const LINKS_PER_SITE = 2;

const isLoopback = (host) => /^(localhost|127\.|\[::1\])/.test(host);

/** The token goes along only on a click, so that a copied link does not give it away. */
function link() {
  const onclick = (event) => {
    event.preventDefault();
    location.assign(api.withToken(event.target.href));
  };
  return element("a", { onclick });
}

/** `fleet` is the last view that was heard. Peers that were alive then come first. */
export function offerOtherPeers(fleet) {
  const others = (fleet?.sites ?? []).flatMap(({ name, peers }) =>
    peers
      .filter((peer) => peer.api && peer.address !== fleet.peer)
      .toSorted((one, other) => other.alive - one.alive)
      .slice(0, LINKS_PER_SITE)
      .map((peer) => ({ site: name, host: peer.api })),
  );
  mirror(find("#other-peers"), others, link, (link, { site, host }) => {
    link.href = `${isLoopback(host) ? location.protocol : "https:"}//${host}/${location.hash}`;
    write(link, `${site}: ${host}`);
  });
}
