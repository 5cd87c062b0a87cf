// The peer words its complaints for the command line. A planner here has the form's fields in place of flags.

import { find } from "./dom.js";

const PHRASES = [
  [/`--round \d+` would fit, and so would `--round auto`/g, "With --round they would fit"],
  [/\. Its --stale-revocations says[^.]*/g, ""],
  [/--column (\w+)=HEADING/g, "“$1” under “Names of columns”"],
  [/--column (\w+)=none/g, "“none” for “$1” under “Names of columns”"],
  [/--column x=(\S+) --column y=([^\s.]+)/g, "“$1” for “x” and “$2” for “y” under “Names of columns”"],
  [/--column x=(\S+)/g, "“$1” for “x” under “Names of columns”"],
  [/as FILE:(SHEET|LAYER|MEMBER|NAME|FOLDER or FILE:ONE,OTHER)/g, "under “Layers and sheets” or beside its file"],
  [/--(built|crs) (HEADING=VALUE|FILE=VALUE|FILE=SYSTEM)/g, "$2 under --$1"],
  [/give --too-far serve( or --too-far leave)?/g, "choose what is to be done under --too-far"],
  [/a larger --memory/g, "more memory"],
  [/--memory/g, "the operator"],
  [/(a new one is|give it as) ID@LAT,LON/g, "give its latitude and longitude under “Its place”"],
  [/so write A:B=COST/g, "so name a route by its ends, as A:B, and give its cost"],
  [/expected A:B, or LAT,LON/g, "name a route by its ends, as A:B"],
  [/`[-\d.]+,[-\d.]+;[^`]*`: /g, ""],
];

/** The label of the field that stands for a flag. */
function field(flag) {
  const label = find(`#upload [name=${flag.slice(2).replaceAll("-", "_")}]`)?.closest("label");
  const words = [...(label?.childNodes ?? [])].find((node) => node.nodeType === Node.TEXT_NODE);
  return words ? `“${words.textContent.trim()}”` : flag;
}

/** What is in backticks is the user's own text, and stays. */
export function forPage(message) {
  const plain = PHRASES.reduce((text, [phrase, words]) => text.replace(phrase, words), message);
  return plain.replace(/`[^`]*`|(?<![\w-])--[a-z][a-z-]*/g, (found) => (found.startsWith("`") ? found : field(found)));
}
