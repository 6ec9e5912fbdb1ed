// The status page. Keys, file names and reasons come from the data under test, so everything reaches the document
// through element(), as text; the content security policy forbids the ways to parse it as markup.
// The page words no advice. It shows the service's, which the command line prints too.

const REFRESH_MILLIS = 2000;
const STALE_MILLIS = 6000;
const TIMEOUT_MILLIS = 15000;
const MAX_ROWS = 1000;
const MAX_CAUSES = 5;
const MAX_NAMED_SHARDS = 20;
const MAX_FILES_OF_A_KEY = 8;
const UNREMARKABLE = ["VERIFIED", "released", "ever-released", "PENDING"];
const WAITING = "Waiting for an answer";

// The kinds of cell. Each has a mark beside its colour, for those who cannot tell the colours apart.
const KINDS = {
  released: { mark: "✓✓", name: "VERIFIED, released", meaning: "A release covers the source." },
  VERIFIED: { mark: "✓", name: "VERIFIED", meaning: "The archive matched the source, which no release covers yet." },
  doubt: { mark: "?", name: "VERIFIED, in doubt", meaning: "An archive file could not be read again." },
  objected: { mark: "✓!", name: "VERIFIED, with an objection", meaning: "The rows are there, but release refuses." },
  alarmed: { mark: "!!", name: "stop deleting", meaning: "Rows may be lost, or have no other copy." },
  MISMATCH: { mark: "≠", name: "MISMATCH", meaning: "The archive differs from the source." },
  REFUSED: { mark: "!", name: "REFUSED", meaning: "The input allows no verdict." },
  VOID: { mark: "∅", name: "VOID", meaning: "The verdict no longer stands." },
  PENDING: { mark: "·", name: "PENDING", meaning: "Work remains." },
  "ever-released": { mark: "R", name: "released before", meaning: "Its source files may be gone already." },
};

const byId = (id) => document.getElementById(id);
const count = (number) => number.toLocaleString("en-US");
const sentence = (text) => (/[.!?]$/.test(text) ? text : `${text}.`);
const time = (iso) => `${iso.slice(0, 19).replace("T", " ")} UTC`;

/** What each part of the page was last drawn from. */
const shown = new Map();
let certificateUrl = null;
let latestRefresh = 0;
let timer = 0;
let askedSince = Date.now();
let answeredAt = null;
let failure = null;

class Refused extends Error {}
class Unavailable extends Error {}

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
const alarm = (...text) => element("p", { className: "warning alarm" }, text);
const LEVELS = { alarm, warning, note: quiet };
const badge = (kind) => element("span", { className: `badge ${kind}` }, `${KINDS[kind].mark} ${KINDS[kind].name}`);

/** Redrawing a part takes the focus, the selection and the scroll position away, so it waits for a change. */
function hasChanged(part, ...values) {
  const before = shown.get(part);
  shown.set(part, JSON.stringify(values));
  return before !== shown.get(part);
}

/** The address holds the choice of job and shard, so that a link or a reload keeps both. */
function chosen() {
  const fields = new URLSearchParams(location.hash.slice(1));
  return { job: fields.get("job"), shard: /^\d+$/.test(fields.get("shard")) ? Number(fields.get("shard")) : null };
}

const link = (job, shard = null) => `#${new URLSearchParams(shard === null ? { job } : { job, shard })}`;

function figures(byName) {
  return Object.entries(byName)
    .filter(([, value]) => value !== undefined)
    .map(([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value)));
}

function table(headings, items, cells, total = items.length) {
  const row = (tag, values) => element("tr", {}, values.map((value) => element(tag, {}, value)));
  const body = items.slice(0, MAX_ROWS).map((item) => row("td", cells(item)));
  return [
    element("div", { className: "rows" },
      element("table", {}, element("thead", {}, row("th", headings)), element("tbody", {}, body))),
    total > body.length && quiet(`The first ${count(body.length)} of ${count(total)}.`),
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

/** Without a request, this is a GET. */
async function ask(path, request) {
  const response = await fetch(`v1/${path}`, {
    method: request ? "POST" : "GET",
    headers: { Authorization: `Bearer ${sessionStorage.token}`, "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  const reply = await response.json();
  if (response.status === 401 || response.status === 403) throw new Refused(reply.error);
  if (!response.ok) throw new Unavailable(`The node says: ${sentence(reply.error)}`);
  return reply;
}

function showDeployment(deployment, job) {
  fill("deployment", `Deployment ${deployment.id}`);
  const names = job === undefined || deployment.jobs.includes(job) ? deployment.jobs : [job, ...deployment.jobs];
  const alarmed = deployment.jobsWithAlarms ?? [];
  if (hasChanged("jobs", names, alarmed)) {
    fill("job", names.map((name) => element("option", { value: name }, name, alarmed.includes(name) && " (alarm)")));
  }
  const others = alarmed.filter((name) => name !== job);
  if (hasChanged("other-alarms", others)) {
    fill("other-alarms", "Other jobs with an alarm:", others.map((name) => [" ", element("a", { href: link(name) }, name)]));
  }
  byId("other-alarms").hidden = others.length === 0;
  byId("job").value = job;
  byId("job-choice").hidden = names.length === 0;

  const { slow, silent } = deployment.fleet;
  const workers = [
    ...deployment.workers.map((worker) => ({
      ...worker,
      trouble: worker.setAside ? `Set aside: ${worker.setAside}` : worker.throttled ?? (slow.includes(worker.name) ? "Slow" : null),
    })),
    ...silent.map((name) => ({ name, slots: 0, running: 0, trouble: "Silent" })),
  ].toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  if (!hasChanged("workers", workers)) return;
  const scrolled = byId("workers").firstElementChild?.scrollTop ?? 0;
  fill("worker-count", `Workers: ${count(deployment.workers.length)}`);
  fill("workers", workers.length === 0
    ? quiet("No worker is in touch with the leader.")
    : table(["Name", "Slots", "Running tasks", "Finished tasks", "Trouble"], workers,
      (worker) => [worker.name, worker.slots, worker.running, worker.finishedTasks === undefined ? null : count(worker.finishedTasks),
        worker.trouble]));
  byId("workers").firstElementChild.scrollTop = scrolled;
}

function auditNote({ passed, at, by, archivePath, shardCount, failureCount, failures }, shardsOfJob) {
  return [
    (passed ? quiet : alarm)(
      `The last audit ${passed ? "passed" : "did not pass"} at ${time(at)} (${by}). `,
      `It covered ${count(shardCount)} of ${count(shardsOfJob)} shards, in `, code(archivePath), "."),
    failures.map((each) => element("p", { className: "cause" },
      `Shard ${each.shard} was ${each.verdict}: `, each.code && [code(each.code), ": "], each.reason)),
    failureCount > failures.length && quiet(`${count(failureCount - failures.length)} more did not pass.`),
  ];
}

function erasureNote({ id, reason, rowsLeft, auditedAt }) {
  const left = !auditedAt ? "An audit counts the rows left to erase."
    : rowsLeft === undefined ? "Its list is not in this work store, so restore a bundle, or finish it and retire it."
    : `Rows left to erase at ${time(auditedAt)}: ${count(rowsLeft)}.`;
  return warning("The erasure ", code(id), reason && ` (${reason})`, " is open. ", left);
}

function showRun({ shards, progress, comparedAt, auditedAt, lastAudit, erasures, note, doubt, restored, warnings, faults, strays, strayCount }) {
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
    "Last passed audit of all that was owed": auditedAt ? time(auditedAt) : "never",
  }));
  const files = (title, total, names) => total > 0
    && [element("h3", {}, `${title}: ${count(total)}`), table(["File"], names, (name) => [code(name)], total)];
  if (!hasChanged("notes", progress?.stalled, shards.length, lastAudit, erasures, note, doubt, restored, warnings, faults, strays, strayCount)) return;
  fill("notes",
    progress?.stalled && warning(`Stalled: ${progress.stalled}`),
    lastAudit && auditNote(lastAudit, shards.length),
    erasures?.map(erasureNote),
    warnings?.map((text) => warning(text)),
    note && warning(note),
    restored && warning("This cluster's ledger has been restored or recovered, so it may lack releases of any job."),
    doubt && warning(`No certificate passes until verify has read the archive again: ${doubt}`),
    files("Refused files", faults.length, faults),
    files("Source files of no shard", strayCount, strays));
}

/** A released shard whose verdict has since changed shows that verdict, and its release as a second mark. No shard with an alarm looks safe. */
function kindsOf(shard, doubt) {
  const kind = shard.alarms && UNREMARKABLE.includes(shard.verdict) ? "alarmed"
    : shard.verdict === "VERIFIED" && doubt ? "doubt" : isObjected(shard) ? "objected" : shard.verdict;
  if (kind === "VERIFIED" && shard.released) return ["released"];
  return wasReleased(shard) ? [kind, "ever-released"] : [kind];
}

const wasReleased = (shard) => shard.released || shard.releases > 0;
const hasLostRelease = (shard) => shard.obligations.some(({ kind, state }) => kind === "release" && state === "unproved");
const isObjected = (shard) => shard.verdict === "VERIFIED" && shard.code !== undefined;
const hasErasedRows = (shard) => shard.obligations.some((owed) => owed.rowsAfterErasures !== undefined);

function totals(shards) {
  const sums = new Map();
  for (const [kind, total] of shards.flatMap((shard) => Object.entries(shard.totals ?? {}))) {
    if (total > 0) sums.set(kind, (sums.get(kind) ?? 0) + total);
  }
  const exact = shards.every((shard) => !shard.totals || shard.totalsExact);
  return [...sums].map(([kind, total]) => `${exact ? "" : "at least "}${count(total)} ${kind}`).join(", ");
}

function named(shards) {
  const more = shards.length - MAX_NAMED_SHARDS;
  const numbers = shards.slice(0, MAX_NAMED_SHARDS).join(", ");
  return `${shards.length === 1 ? "shard" : "shards"} ${numbers}${more > 0 ? ` and ${count(more)} more` : ""}`;
}

const alarmText = (each) => [code(each.code), ": ", sentence(each.reason)];

function outsideRange(shards) {
  const sum = (field) => shards.reduce((rows, shard) => rows + (shard[field] ?? 0), 0);
  return element("p", {},
    `Source rows outside the range, which no verdict here covers: ${count(sum("sourceRowsOutside"))}, in ${named(shards.map(({ shard }) => shard))}.`,
    sum("sourceRowsNull") > 0 && ` No range can cover the ${count(sum("sourceRowsNull"))} with NULL in the range's column.`);
}

/** What the shards have in common, worst first. */
function showFindings(shards, advice) {
  const alarms = [...Map.groupBy(
    shards.flatMap(({ shard, alarms = [] }) => alarms.map((each) => ({ shard, ...each }))), (each) => each.code).values()];
  const ranged = shards.filter((shard) => shard.sourceRowsOutside > 0);
  const offending = totals(shards.filter((shard) => shard.verdict === "MISMATCH"));
  const causes = [...Map.groupBy(
    shards.filter((shard) => shard.reason && (isObjected(shard) || ["VOID", "REFUSED"].includes(shard.verdict))),
    (shard) => `${shard.verdict}: ${shard.reason}`)].toSorted((a, b) => b[1].length - a[1].length);
  fill("findings",
    advice.map((each) => LEVELS[each.level](`${each.finding}: ${named(each.shards)}. ${each.action}`)),
    alarms.map(([first]) => element("p", { className: "cause" }, `Shard ${first.shard}: `, alarmText(first))),
    ranged.length > 0 && outsideRange(ranged),
    offending && element("p", {}, `Offending keys: ${offending}.`),
    causes.slice(0, MAX_CAUSES).map(([cause, group]) => element("p", { className: "cause" }, `${count(group.length)} ${cause}`)),
    causes.length > MAX_CAUSES && quiet(`The first ${MAX_CAUSES} of ${count(causes.length)} causes. Each shard gives its own.`));
}

function shardLinks(job, shards) {
  const more = shards.length - MAX_NAMED_SHARDS;
  return element("span", { className: "links" },
    shards.length === 1 ? "Shard" : "Shards",
    shards.slice(0, MAX_NAMED_SHARDS).map(({ shard }) => element("a", { href: link(job, shard) }, shard)),
    more > 0 && element("span", {}, `and ${count(more)} more`));
}

/** Many browsers hide a scroll bar until it is used. */
function showGridPosition() {
  const grid = byId("grid");
  const cells = [...grid.children];
  const seen = cells.filter(({ offsetTop, offsetHeight }) =>
    offsetTop + offsetHeight / 2 > grid.scrollTop && offsetTop + offsetHeight / 2 < grid.scrollTop + grid.clientHeight);
  fill("grid-position", seen.length > 0 && seen.length < cells.length
    && `Shards ${seen[0].textContent} to ${seen.at(-1).textContent} of ${count(cells.length)}. Scroll the grid for the others.`);
}

/** Cells are changed in place, so that a refresh takes neither the focus nor a click away. */
function showGrid({ job, shards, doubt, advice }) {
  if (!hasChanged("grid", job, shards, doubt)) return;
  showFindings(shards, advice);
  const kinds = shards.map((shard) => kindsOf(shard, doubt));
  fill("legend", Object.entries(KINDS).map(([kind, { meaning }]) => {
    const members = shards.filter((_, index) => kinds[index].includes(kind));
    const standOut = !UNREMARKABLE.includes(kind) || (kind === "PENDING" && members.length <= MAX_NAMED_SHARDS);
    return members.length > 0 && element("li", {},
      element("span", {}, badge(kind)),
      element("span", { className: "count", id: `count-${kind}` }, count(members.length)),
      element("span", { className: "quiet" }, meaning, standOut && shardLinks(job, members)));
  }));
  const cells = byId("grid").children;
  if (cells.length !== shards.length) {
    fill("grid", shards.map(({ shard }) => element("button", {
      type: "button", tabIndex: shard === 0 ? 0 : -1, onclick: () => choose(link(chosen().job, shard)),
    }, shard)));
  }
  shards.forEach(({ shard }, index) => {
    const label = `Shard ${shard}: ${kinds[index].map((kind) => KINDS[kind].name).join(", ")}`;
    Object.assign(cells[index], { className: kinds[index].join(" "), title: label, ariaLabel: label });
    cells[index].dataset.mark = kinds[index].map((kind) => KINDS[kind].mark).join(" ");
  });
  showGridPosition();
}

/** The grid is one stop for the Tab key, at the cell that was last chosen or focused. */
function makeTabStop(cell) {
  byId("grid").querySelector("[tabindex='0']")?.setAttribute("tabindex", -1);
  cell.tabIndex = 0;
}

function moveInGrid(event) {
  const cells = [...byId("grid").children];
  const at = cells.indexOf(event.target);
  const columns = getComputedStyle(byId("grid")).gridTemplateColumns.split(" ").length;
  const to = {
    ArrowLeft: at - 1, ArrowRight: at + 1, ArrowUp: at - columns, ArrowDown: at + columns, Home: 0, End: cells.length - 1,
  }[event.key];
  if (to === undefined || event.altKey) return;
  event.preventDefault();
  cells[to]?.focus();
}

function markChosenCell() {
  const grid = byId("grid");
  const cell = grid.children[chosen().shard];
  if (cell?.ariaPressed === "true") return;
  grid.querySelector("[aria-pressed]")?.removeAttribute("aria-pressed");
  if (!cell) return;
  cell.ariaPressed = "true";
  makeTabStop(cell);
  if (cell !== document.activeElement) grid.scrollTop = cell.offsetTop - grid.clientHeight / 2;
}

function offender({ kind, key, sourceFiles, archiveFiles, columns }, keyColumns, advice) {
  const values = Object.entries(key).toSorted(([a], [b]) => keyColumns.indexOf(a) - keyColumns.indexOf(b));
  const files = (side, names) => [
    names.map((name) => code(`${side}: ${name}`)),
    names.length >= MAX_FILES_OF_A_KEY && `More ${side} files may hold it.`,
  ];
  return [kind, [
    code(values.map(([column, value], index) => [index > 0 && element("br"), value === null ? `${column}=NULL` : `${column}="${value}"`])),
    advice && LEVELS[advice.level](advice.finding),
    element("div", { className: "quiet" },
      columns?.length > 0 && code(`differs in: ${columns.join(", ")}`),
      files("source", sourceFiles), files("archive", archiveFiles)),
  ]];
}

/** A voided list is not shown: what voided it may have made a repair by it unsafe. */
function offenders(shard, keyColumns, advice) {
  if (shard.verdict !== "MISMATCH") return [];
  const keys = shard.offenders ?? [];
  const sums = totals([shard]);
  const adviceByKey = new Map(advice.flatMap((each) => (each.offenders ?? []).map((position) => [keys[position], each])));
  return [
    (sums || keys.length > 0) && element("h3", {}, `Offending keys: ${sums || count(keys.length)}`),
    keys.length > 0 && table(["Kind", "Key, and the files that hold it"], keys, (key) => offender(key, keyColumns, adviceByKey.get(key))),
    keys.length > MAX_ROWS && quiet(code(`shardproof offenders JOB --shard ${shard.shard}`), " prints this whole list."),
    shard.truncated && quiet(`More keys offend than the ${count(keys.length)} that the job's offenderCap allows to list. `,
      code("shardproof offenders JOB --all --out DIR"), " writes them all."),
  ];
}

function certificate(job, shard, envelope) {
  if (shard.verdict !== "VERIFIED") return quiet("None: only a VERIFIED shard has one.");
  if (shard.alarms) return quiet("None is offered while the shard has an alarm.");
  const payload = Uint8Array.from(atob(envelope ? JSON.parse(envelope).payload : ""), (byte) => byte.charCodeAt(0));
  const text = new TextDecoder().decode(payload);
  if (!text.includes(shard.manifest.replace("sha256:", ""))) {
    return quiet("None has been handed out for this verdict. ", code("shardproof certificate"), " fetches it.");
  }
  const statement = JSON.stringify(JSON.parse(text), null, 2);
  URL.revokeObjectURL(certificateUrl);
  certificateUrl = URL.createObjectURL(new Blob([envelope], { type: "application/json" }));
  return [
    quiet("As recorded. Only ", code("shardproof check"), " or ", code("release"), " allows a deletion. ",
      element("a", { href: certificateUrl, download: `${job}-shard-${shard.shard}.json` }, "Download")),
    element("pre", { id: "certificate" }, statement.split("\n").map((line) => element("div", {}, line))),
  ];
}

function owedRows({ rows, rowsAfterErasures }) {
  const recorded = rows === undefined ? "not known" : count(rows);
  return rowsAfterErasures === undefined ? recorded : `${count(rowsAfterErasures)} after erasures (${recorded} before)`;
}

function showShard({ name, doubt, shard, advice, keyColumns, events, envelope }) {
  const kinds = kindsOf(shard, doubt);
  fill("shard",
    element("h2", {}, `Shard ${shard.shard}`, badge(kinds[0]), kinds[1] && !hasLostRelease(shard) && badge(kinds[1])),
    element("p", {}, KINDS[kinds[0]].meaning),
    advice.filter((each) => !each.offenders).map((each) => LEVELS[each.level](`${each.finding}. ${each.action}`)),
    shard.alarms?.map((each) => warning(alarmText(each))),
    shard.sourceRowsOutside > 0 && outsideRange([shard]),
    shard.reason && warning(shard.code && [code(shard.code), ": "], shard.reason),
    element("dl", { className: "figures" }, figures({
      "Source files": shard.sourceFiles?.toLocaleString("en-US"),
      Releases: shard.releases?.toLocaleString("en-US"),
      [shard.alarms || hasLostRelease(shard) ? "Released files that must now stay" : "Released files not yet deleted"]:
        shard.releasedFilesLeft?.toLocaleString("en-US"),
    })),
    shard.manifest && element("h3", {}, shard.voided ? `The voided verdict, which was ${shard.voided}` : `The verdict: ${shard.verdict}`),
    shard.topUp && quiet("This is a top-up: the source has only the later rows, and the archive has the earlier ones too."),
    hasErasedRows(shard) && quiet("Erasures have changed what the archive owes. The obligations below say how many rows are left."),
    element("dl", { className: "figures" }, figures({
      "Source rows": shard.sourceRows?.toLocaleString("en-US"),
      "Archive rows": shard.archiveRows?.toLocaleString("en-US"),
      Manifest: shard.manifest && code(shard.manifest),
    })),
    offenders(shard, keyColumns, advice),
    shard.damaged?.length > 0 && [
      element("h3", {}, "Tenants whose rows were not those that are owed"),
      table(["Tenant", "Rows owed", "Rows found"], shard.damaged,
        (tenant) => [code(tenant.value), count(tenant.expectedRows), count(tenant.foundRows)])],
    element("h3", {}, "Obligations"),
    shard.obligations.length === 0
      ? quiet("None: no source of this shard has been cleared for deletion.")
      : element("div", { id: "obligations" }, table(["Kind", "Rows", "State", "Id, and the archive that last held its rows"], shard.obligations,
        (owed) => [owed.kind, owedRows(owed), owed.state, [code(owed.id), code(owed.home)]])),
    element("h3", {}, "History"),
    events.length === 0 ? quiet("Nothing yet.") : element("div", { id: "history" },
      table(["When", "What, who asked, and why"], events.toReversed(),
        (event) => [time(event.at), [`${event.what} (${event.by})`, code(event.cause ?? "")]])),
    events.length > MAX_ROWS && quiet(code("shardproof history"), " prints them all."),
    element("h3", {}, "Certificate"),
    certificate(name, shard, envelope));
}

async function readHistory(name, shard, from) {
  const { events, next } = await ask("history", { name, shard, from });
  return next === undefined ? events : events.concat(await readHistory(name, shard, next));
}

/** Reads the keys and the certificate only when the shard or its history has changed. Returns what shows them. */
async function readShard({ job: name, shards, doubt }, number) {
  const summary = shards.find(({ shard }) => shard === number);
  if (!summary) {
    return () => hasChanged("shard", number) && fill("shard", quiet(number === null
      ? "Choose a shard to see its offending keys, history and certificate."
      : `This job has no shard ${number}.`));
  }
  const events = await readHistory(name, number);
  const identity = [name, doubt, summary, events];
  if (shown.get("shard") === JSON.stringify(identity)) return () => {};
  const [{ shards: [shard], advice }, documents] = await Promise.all([
    ask("status", { name, shards: [number], offenders: true }),
    summary.verdict === "VERIFIED" ? ask("documents", { name, shard: number, current: true }) : {},
  ]);
  // JSON's objects have no order, so only the job knows that of a key's columns.
  const keyColumns = Object.keys(shard.offenders?.[0]?.key ?? {}).length > 1 ? (await ask("job", { name })).job.key : [];
  return () => {
    const isNewChoice = !shown.has("shard");
    hasChanged("shard", ...identity);
    showShard({ name, doubt, shard, advice, keyColumns, events, envelope: documents.certificate });
    const { top } = byId("shard").getBoundingClientRect();
    if (isNewChoice && (top < 0 || top > innerHeight / 2)) byId("shard").scrollIntoView();
  };
}

/** Takes everything of the last job off the page. */
function clearJob(heading) {
  for (const id of ["figures", "notes", "findings", "legend", "grid", "grid-position"]) fill(id);
  for (const part of ["notes", "grid", "shard"]) shown.delete(part);
  for (const id of ["bar", "shards", "shard"]) byId(id).hidden = true;
  fill("phase", heading);
}

function showProblem(...parts) {
  if (!hasChanged("problem", parts.flat().map((part) => part?.href ?? part))) return;
  fill("problem", parts);
  byId("problem").hidden = parts.length === 0;
}

/** Runs on its own timer, so that neither a click nor a request that hangs can put the warning off. */
function showAge() {
  if (!sessionStorage.token) return;
  const stale = failure !== null || Date.now() - (answeredAt ?? askedSince) > STALE_MILLIS;
  const when = answeredAt && time(new Date(answeredAt).toISOString());
  fill("answered", when && `Last answer ${when}`);
  byId("status").classList.toggle("stale", stale);
  if (!stale) return showProblem();
  const others = JSON.parse(sessionStorage.servers ?? "[]").filter((url) => url !== location.origin);
  showProblem(
    when ? `No answer since ${when}, so anything below may be out of date. ` : "No answer yet. ",
    failure && `${failure} `,
    others.length > 0 && "Other control nodes: ",
    others.map((url) => element("a", { href: `${url}/${location.hash}` }, url)));
}

function showLogIn(...problem) {
  latestRefresh++;
  clearTimeout(timer);
  sessionStorage.removeItem("token");
  for (const id of ["status", "job-choice", "other-alarms", "log-out"]) byId(id).hidden = true;
  fill("deployment");
  fill("answered");
  byId("log-in").hidden = false;
  byId("token").focus();
  showProblem(...problem);
}

/** An answer that a later refresh has overtaken is dropped. A failure counts unless a later question was answered. */
async function refresh() {
  const mine = ++latestRefresh;
  const askedAt = Date.now();
  clearTimeout(timer);
  try {
    if (answeredAt === null) sessionStorage.servers = JSON.stringify((await ask("node")).servers);
    const deployment = await ask("overview", {});
    const name = chosen().job ?? deployment.jobs[0];
    const status = deployment.jobs.includes(name) ? await ask("status", { name }) : null;
    const showChosenShard = status && await readShard(status, chosen().shard);
    if (mine !== latestRefresh) return;
    byId("log-in").hidden = true;
    byId("status").hidden = byId("log-out").hidden = false;
    showDeployment(deployment, name);
    if (status) {
      history.replaceState(null, "", link(name, chosen().shard));
      if (hasChanged("job", name)) clearJob(WAITING);
      byId("shards").hidden = byId("shard").hidden = false;
      showRun(status);
      showGrid(status);
      markChosenCell();
      showChosenShard();
    } else {
      clearJob(name === undefined ? "No job has been submitted yet" : `This cluster keeps no job named ${name}`);
    }
    answeredAt = askedAt;
    failure = null;
  } catch (error) {
    if (error instanceof Refused) return mine === latestRefresh && showLogIn(`Not let in: ${error.message}.`);
    if (askedAt > answeredAt) failure = error instanceof Unavailable ? error.message : "This control node does not answer.";
  }
  showAge();
  if (mine === latestRefresh) timer = setTimeout(refresh, REFRESH_MILLIS);
}

/** What belonged to the last choice goes at once, since the next answer may never come. */
function followChoice() {
  if (!sessionStorage.token) return;
  const { job, shard } = chosen();
  if (hasChanged("job", job)) clearJob(WAITING);
  if (job !== null) byId("job").value = job;
  shown.delete("shard");
  fill("shard", shard !== null && quiet(`Waiting for the details of shard ${shard}.`));
  markChosenCell();
  refresh();
}

function choose(address) {
  if (address !== location.hash) history.pushState(null, "", address);
  followChoice();
}

window.onhashchange = followChoice;
byId("job").onchange = () => choose(link(byId("job").value));
byId("grid").onscroll = window.onresize = showGridPosition;
byId("grid").onkeydown = moveInGrid;
byId("grid").addEventListener("focusin", (event) => makeTabStop(event.target));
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
  askedSince = Date.now();
  refresh();
};

setInterval(showAge, 500);
if (sessionStorage.token) refresh();
else showLogIn();
