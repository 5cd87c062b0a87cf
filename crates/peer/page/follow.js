// Loads what belongs to the chosen job, and loads it again when that changes.

/** Counts changes of job, each of which clears the chart and the map. */
let visits = 0;
/** After the first refusal for lack of memory. Each try keeps a core of the peer busy until it has run out. */
const FIRST_REST_MS = 60_000;

export function leaveJob() {
  visits += 1;
}

/**
 * Follows one thing about a subject, such as a job's plan. What it showed of another subject is cleared at once, and
 * whatever comes for that later is dropped. It loads again whenever the version changes, one load at a time.
 * `show` is also told the version that was asked for, which may be out of date by then.
 */
export function follower(load, show, fail, clear = () => {}) {
  let [current, loaded, isLoading] = [null, null, false];
  let [restsUntil, rest] = [0, FIRST_REST_MS];
  return async (job, about, version) => {
    const subject = `${visits} ${about}`;
    if (subject !== current) {
      [current, loaded, restsUntil, rest] = [subject, null, 0, FIRST_REST_MS];
      clear();
    }
    if (isLoading || loaded === `${version}` || Date.now() < restsUntil) return;
    const isWanted = () => current === subject && subject === `${visits} ${about}`;
    isLoading = true;
    try {
      const content = await load(job, about);
      if (!isWanted()) return;
      show(content, version);
      loaded = `${version}`;
    } catch (error) {
      if (!isWanted()) return;
      fail(error);
      if (error.kind === "refused") loaded = `${version}`;
      else if (/takes (over \d+ MiB of|more) memory/.test(error.message)) [restsUntil, rest] = [Date.now() + rest, 4 * rest];
    } finally {
      isLoading = false;
    }
  };
}
