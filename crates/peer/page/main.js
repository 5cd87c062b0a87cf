// Signs in, then asks the peer for its overview once a second and hands that to each part of the page.

import { deleted } from "./actions.js";
import * as api from "./api.js";
import { find, write } from "./dom.js";
import { showJob } from "./job.js";
import { showJobs } from "./jobs.js";
import { withLatestAnswers } from "./latest.js";
import { offerOtherPeers } from "./peers.js";
import { nameTheDead, showSites } from "./sites.js";
import { offerUploads } from "./upload.js";

const BETWEEN_POLLS_MS = 1000;
const SILENT_AFTER_SECONDS = 5;
const NO_JOB = "A job's best tree appears here.";
const UNKNOWN_JOB = "This peer has yet to hear of that job, or it has been deleted.";
const DELETED_JOB = "That job is gone: it has been deleted.";
const UNREAD_JOB = "This peer cannot read the jobs now. Any other peer serves the same page.";

let overview = null;
let heardAt = null;

const fragment = (key) => new URLSearchParams(location.hash.slice(1)).get(key);

function render() {
  if (!overview) return;
  const jobs = overview.jobs.toReversed();
  const chosen = fragment("job") ? jobs.find((job) => job.job === fragment("job")) : jobs[0];
  // Pinning the choice keeps somebody else's new job from taking over the view.
  if (chosen && !fragment("job")) history.replaceState(null, "", `#job=${chosen.job}`);
  write(find("#whose-view"), `Seen from ${overview.fleet.peer} in site ${overview.fleet.site}`);
  showJobs(jobs, chosen, overview.obstacle);
  showJob(chosen, jobs, overview.obstacle ? UNREAD_JOB : deleted.has(fragment("job")) ? DELETED_JOB : fragment("job") ? UNKNOWN_JOB : NO_JOB);
  showSites(overview.fleet, !overview.isSilent);
}

/** The jobs as they were last heard of, none of which is sure any more. */
const inDoubt = ({ message }) => ({
  obstacle: message,
  jobs: (overview?.jobs ?? []).map((job) => ({ ...job, doubt: message, time_left: null })),
});

/** Another peer is of use only if this one is in trouble. */
function soundAlarm(trouble, ...remarks) {
  const text = [trouble, ...remarks].filter(Boolean).join(" ");
  write(find("#alarm-text"), text);
  offerOtherPeers(trouble ? overview?.fleet : null);
  find("#alarm").hidden = !text;
}

function trouble({ fleet, obstacle, jobs }) {
  const others = fleet.sites.filter((site) => site.name !== fleet.site);
  const advice = "What you see may be out of date. Any other peer serves the same page.";
  if (others.length > 0 && !others.some((site) => site.peers.some((peer) => peer.alive))) {
    return `This peer is cut off from the other sites. ${advice}`;
  }
  if (obstacle) return `This peer cannot take jobs: ${obstacle}.`;
  const doubt = jobs.find((job) => job.doubt)?.doubt;
  return doubt && `This peer may be cut off: ${doubt}. ${advice}`;
}

function showSignedIn(isSignedIn) {
  find("#sign-in").hidden = isSignedIn;
  find("main").hidden = find("#sign-out").hidden = !isSignedIn;
}

/** A peer that is cut off gives out no job, but still says how it sees the fleet. */
async function fetchOverview() {
  const patience = { seconds: SILENT_AFTER_SECONDS };
  try {
    return withLatestAnswers(await api.json("watch", patience));
  } catch (error) {
    if (error.kind !== "unavailable") throw error;
    return { fleet: await api.json("fleet", patience), ...inDoubt(error) };
  }
}

async function poll() {
  try {
    overview = await fetchOverview();
  } catch (error) {
    if (error.kind !== "unauthorized") {
      overview &&= { ...overview, ...inDoubt(error), isSilent: true };
      render();
      const age = heardAt ? ` What you see is from ${heardAt.toLocaleTimeString()}.` : "";
      return soundAlarm(`This page is cut off: ${error.message}.${age} Any other peer serves the same page.`);
    }
    api.signOut();
    showSignedIn(false);
    write(find("#sign-in-error"), `Refused: ${error.message}.`);
    return soundAlarm(null);
  }
  heardAt = new Date();
  if (overview.role) document.body.dataset.role = overview.role;
  showSignedIn(true);
  soundAlarm(trouble(overview), nameTheDead(overview.fleet), overview.caution && `Beware: ${overview.caution}.`);
  render();
}

async function watch() {
  try {
    if (api.isSignedIn() && !document.hidden) await poll();
  } finally {
    setTimeout(watch, BETWEEN_POLLS_MS);
  }
}

/** A link may carry the token in its fragment, which a browser never sends. It is removed at once. */
function followLink() {
  if (fragment("token")) {
    api.signIn(fragment("token"));
    history.replaceState(null, "", fragment("job") ? `#job=${fragment("job")}` : location.pathname);
  }
  render();
}

find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  api.signIn(find("#token").value);
  event.target.reset();
};
find("#credential-file").onchange = async (event) => {
  api.signIn(await event.target.files[0].text());
  find("#sign-in").reset();
};
find("#sign-out").onclick = () => {
  api.signOut();
  location.replace(location.pathname);
};
addEventListener("hashchange", followLink);

offerUploads((job) => (location.hash = `job=${job}`));
followLink();
find("#sign-in").hidden = api.isSignedIn();
watch();
