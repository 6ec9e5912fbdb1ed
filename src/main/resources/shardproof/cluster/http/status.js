// The status page. Keys, file names and reasons come from the data under test, so everything reaches the document
// through element(), as text; the content security policy forbids the ways to parse it as markup.

const REFRESH_MILLIS = 2000;
const TIMEOUT_MILLIS = 15000;
const MAX_ROWS = 1000;
// A mark beside each colour, for those who cannot tell the colours apart.
const MARKS = { VERIFIED: "✓", released: "✓✓", MISMATCH: "≠", REFUSED: "!", VOID: "∅", PENDING: "·" };

const byId = (id) => document.getElementById(id);
const count = (number) => number.toLocaleString("en-US");
const time = (iso) => `${iso.slice(0, 19).replace("T", " ")} UTC`;

let selectedShard = null;
let shownShard = null;
let shownWorkers = null;
let certificateUrl = null;
let latestRefresh = 0;
let timer = 0;

class Refused extends Error {}

/** Spells out the characters that would hide or reorder the text around them. */
function visible(text) {
  return String(text).replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (hidden) => `\\u{${hidden.codePointAt(0).toString(16)}}`);
}

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...nodes(children));
  return made;
}

function nodes(children) {
  return children
    .flat(Infinity)
    .filter((child) => child !== undefined && child !== null && child !== false)
    .map((child) => (child instanceof Node ? child : visible(child)));
}

const fill = (id, ...children) => byId(id).replaceChildren(...nodes(children));
const code = (text) => element("code", {}, text);
const quiet = (...text) => element("p", { className: "quiet" }, text);
const warning = (...text) => element("p", { className: "warning" }, text);
const badge = (kind) => element("span", { className: `badge ${kind}` }, `${MARKS[kind]} ${kind}`);

function figures(byName) {
  return Object.entries(byName)
    .filter(([, value]) => value !== undefined)
    .map(([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value)));
}

function table(headings, items, cells) {
  const row = (tag, values) => element("tr", {}, values.map((value) => element(tag, {}, value)));
  const body = items.slice(0, MAX_ROWS).map((item) => row("td", cells(item)));
  return [
    element("div", { className: "rows" },
      element("table", {}, element("thead", {}, row("th", headings)), element("tbody", {}, body))),
    items.length > MAX_ROWS && quiet(`The first ${count(MAX_ROWS)} of ${count(items.length)}.`),
  ];
}

function bytes(number) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, number)) / 3));
  return `${(number / 1000 ** power).toFixed(power === 0 ? 0 : 1)} ${units[power]}`;
}

function duration(seconds) {
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return minutes > 0 ? `${minutes} min ${seconds % 60} s` : `${seconds} s`;
}

async function ask(path, request) {
  const response = await fetch(`v1/${path}`, {
    method: "POST",
    headers: { Authorization: `Bearer ${sessionStorage.token}`, "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const reply = await response.json();
  if (response.status === 401 || response.status === 403) throw new Refused(reply.error);
  if (!response.ok) throw new Error(reply.error);
  return reply;
}

function showDeployment(deployment) {
  fill("deployment", `Deployment ${deployment.id}`);
  const choice = byId("job");
  if (JSON.stringify([...choice.options].map((option) => option.value)) !== JSON.stringify(deployment.jobs)) {
    const chosen = choice.value;
    fill("job", deployment.jobs.map((name) => element("option", { value: name, selected: name === chosen }, name)));
  }
  byId("job-choice").hidden = byId("shards").hidden = byId("shard").hidden = deployment.jobs.length === 0;

  const workers = deployment.workers.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  if (JSON.stringify(workers) === shownWorkers) return;
  shownWorkers = JSON.stringify(workers);
  const scrolled = byId("workers").firstElementChild?.scrollTop ?? 0;
  fill("worker-count", `Workers: ${count(workers.length)}`);
  fill("workers", workers.length === 0
    ? quiet("No worker is in touch with the leader.")
    : table(["Name", "Slots", "Running tasks", "Finished tasks"], workers,
      (worker) => [worker.name, worker.slots, worker.running, count(worker.finishedTasks)]));
  byId("workers").firstElementChild.scrollTop = scrolled;
}

function showRun({ progress, comparedAt, note, doubt, faults, strays, strayCount }) {
  fill("phase", progress ? `Running: ${progress.phase}` : "No run under way");
  Object.assign(byId("bar"), { hidden: !progress, max: progress?.totalBytes || 1, value: progress?.bytes ?? 0 });
  fill("figures", figures({
    Files: progress && `${count(progress.files)} of ${count(progress.totalFiles)}`,
    Read: progress && `${bytes(progress.bytes)} of ${bytes(progress.totalBytes)}`,
    Rows: progress && count(progress.rows),
    Rate: progress && `${count(progress.rowsPerSecond)} rows/s`,
    "Tasks done": progress && count(progress.tasks),
    "Files listed in this phase": progress?.activity.listedFiles ? count(progress.activity.listedFiles) : undefined,
    "Rows read in this phase": progress?.activity.readRows ? count(progress.activity.readRows) : undefined,
    "Scratch read in this phase": progress?.activity.scratchBytes ? bytes(progress.activity.scratchBytes) : undefined,
    "Time left": progress && (progress.secondsLeft === undefined ? "not known" : duration(progress.secondsLeft)),
    "Stores last compared with the verdicts": comparedAt ? time(comparedAt) : "never",
  }));
  const files = (title, total, names) => total > 0
    && [element("h3", {}, `${title}: ${count(total)}`), table(["File"], names, (name) => [code(name)])];
  const notes = JSON.stringify([progress?.stalled, note, doubt, faults, strays]);
  if (byId("notes").dataset.shown === notes) return;
  byId("notes").dataset.shown = notes;
  fill("notes",
    progress?.stalled && warning(`Stalled: ${progress.stalled}`),
    note && warning(note),
    doubt && warning(`No certificate passes until verify has read the archive again: ${doubt}`),
    files("Refused files", faults.length, faults),
    files("Source files of no shard", strayCount, strays));
}

/** A released shard whose verdict has since changed must show that verdict, which is the alarming part. */
const kindOf = (shard) => (shard.released && shard.verdict === "VERIFIED" ? "released" : shard.verdict);

/** Cells are changed in place, so that a refresh takes neither the focus nor a click away. */
function showGrid(shards) {
  fill("legend", Object.keys(MARKS).map((kind) =>
    element("li", {}, badge(kind), ` ${count(shards.filter((shard) => kindOf(shard) === kind).length)}`)));
  const cells = byId("grid").children;
  if (cells.length !== shards.length) {
    fill("grid", shards.map(({ shard }) => element("button", { type: "button", onclick: () => select(shard) }, shard)));
  }
  shards.forEach((shard, index) => {
    const label = `Shard ${shard.shard}: ${kindOf(shard)}`;
    Object.assign(cells[index], {
      className: kindOf(shard), title: label, ariaLabel: label, ariaPressed: String(shard.shard === selectedShard),
    });
    cells[index].dataset.mark = MARKS[kindOf(shard)];
  });
}

function offenders({ offenders: keys, totals, totalsExact, truncated }) {
  if (!keys?.length) return [];
  const sums = Object.entries(totals ?? {})
    .map(([kind, total]) => `${totalsExact ? "" : "at least "}${count(total)} ${kind}`);
  const files = (side, names) => names.map((name) => code(`${side}: ${name}`));
  return [
    element("h3", {}, `Offending keys: ${sums.join(", ") || count(keys.length)}`),
    table(["Kind", "Key, and the files that hold it"], keys, (offender) => [offender.kind, [
      code(Object.entries(offender.key).map(([column, value]) => `${column}=${JSON.stringify(value)}`).join(" ")),
      element("div", { className: "quiet" }, files("source", offender.sourceFiles), files("archive", offender.archiveFiles)),
    ]]),
    truncated && quiet("More keys offend than the job's cap allows to list."),
  ];
}

function certificate(job, shard, envelope) {
  if (shard.verdict !== "VERIFIED" || !envelope) return quiet("None: only a VERIFIED shard has one.");
  const payload = Uint8Array.from(atob(JSON.parse(envelope).payload), (byte) => byte.charCodeAt(0));
  const statement = JSON.stringify(JSON.parse(new TextDecoder().decode(payload)), null, 2);
  URL.revokeObjectURL(certificateUrl);
  certificateUrl = URL.createObjectURL(new Blob([envelope], { type: "application/json" }));
  return [
    quiet("As recorded. Only ", code("shardproof check"), " or ", code("release"), " allows a deletion. ",
      element("a", { href: certificateUrl, download: `${job}-shard-${shard.shard}.json` }, "Download")),
    element("pre", { id: "certificate" }, statement.split("\n").map((line) => element("div", {}, line))),
  ];
}

/** Reads the details only when the shard's summary has changed. Returns what shows them. */
async function readShard(name, summary) {
  const identity = JSON.stringify([name, summary]);
  if (identity === shownShard) return () => {};
  if (!summary) {
    return () => {
      shownShard = identity;
      fill("shard", quiet("Choose a shard to see its offending keys, history and certificate."));
    };
  }
  const [{ shards: [shard] }, { events }, documents] = await Promise.all([
    ask("status", { name, shards: [summary.shard], offenders: true }),
    ask("history", { name, shard: summary.shard }),
    summary.verdict === "VERIFIED" ? ask("documents", { name, shard: summary.shard }) : {},
  ]);
  return () => {
    shownShard = identity;
    fill("shard",
      element("h2", {}, `Shard ${shard.shard}`, badge(shard.verdict), shard.released && badge("released")),
      shard.reason && warning(shard.reason),
      shard.voided && quiet(`What follows is of the voided verdict, which was ${shard.voided}.`),
      element("dl", { className: "figures" }, figures({
        "Source rows": shard.sourceRows?.toLocaleString("en-US"),
        "Archive rows": shard.archiveRows?.toLocaleString("en-US"),
        Manifest: shard.manifest && code(shard.manifest),
      })),
      offenders(shard),
      element("h3", {}, "History"),
      events.length === 0 ? quiet("Nothing yet.") : table(["When", "What", "Asked by", "Cause"], events.toReversed(),
        (event) => [time(event.at), event.what, event.by, code(event.cause ?? "")]),
      element("h3", {}, "Certificate"),
      certificate(name, shard, documents.certificate));
  };
}

function showProblem(text) {
  fill("problem", text);
  byId("problem").hidden = !text;
}

function showLogIn(problem) {
  latestRefresh++;
  clearTimeout(timer);
  sessionStorage.removeItem("token");
  for (const id of ["status", "job-choice", "log-out"]) byId(id).hidden = true;
  fill("deployment");
  byId("log-in").hidden = false;
  byId("token").focus();
  showProblem(problem);
}

/** A reply that a later refresh has overtaken is dropped. */
async function refresh() {
  const mine = ++latestRefresh;
  clearTimeout(timer);
  try {
    const deployment = await ask("overview", {});
    const name = deployment.jobs.includes(byId("job").value) ? byId("job").value : deployment.jobs[0];
    const status = name === undefined ? null : await ask("status", { name });
    const showShard = await readShard(name, status?.shards.find(({ shard }) => shard === selectedShard));
    if (mine !== latestRefresh) return;
    showDeployment(deployment);
    if (status) {
      showRun(status);
      showGrid(status.shards);
    } else {
      fill("phase", "No job has been submitted yet");
    }
    showShard();
    showProblem("");
    byId("status").className = "";
    byId("log-in").hidden = true;
    byId("status").hidden = byId("log-out").hidden = false;
  } catch (error) {
    if (mine !== latestRefresh) return;
    if (error instanceof Refused) return showLogIn(`Not let in: ${error.message}.`);
    byId("status").className = "stale";
    showProblem(`No current answer, so anything below may be out of date: ${error.message}`);
  }
  timer = setTimeout(refresh, REFRESH_MILLIS);
}

function select(shard) {
  selectedShard = shard;
  refresh();
}

byId("job").onchange = () => select(null);
byId("log-out").onclick = () => {
  sessionStorage.clear();
  location.reload();
};
byId("log-in").onsubmit = (event) => {
  event.preventDefault();
  const token = byId("token").value.trim();
  byId("token").value = "";
  if (!/^[!-~]+$/.test(token)) return showLogIn("Not let in: that is not a token.");
  sessionStorage.token = token;
  refresh();
};

if (sessionStorage.token) refresh();
else showLogIn("");
