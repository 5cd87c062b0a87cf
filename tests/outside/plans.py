"""Prizes, groups and exchanges on a fleet whose peers die.

Clients record every answer. Each is then priced by this module's own reading of docs/reference/format.md.
"""

import http.client
import itertools
import json
import math
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from decimal import Decimal

from harness import kill

PROVED = ("optimal", "infeasible")


class Request:
    """A file, and two costs that its optimum lies between."""

    gap, time_limit, share_of_reads_with_edges = 0, None, 0.2

    def __init__(self, name, text, least=0, most=math.inf):
        self.name, self.text, self.least, self.most, self.job = name, text, least, most, None
        self.content, self.taken_by = text.encode(), None
        self.edges, self.prizes, listed = set(), {}, {"T": set(), "RootP": set(), "G": set()}
        for key, *words in filter(None, map(str.split, text.splitlines())):
            if key == "E":
                self.edges.add((*sorted(map(int, words[:2])), Decimal(words[2])))
            elif key == "TP":
                self.prizes[int(words[0])] = Decimal(words[1])
            elif key in listed:
                listed[key].add(int(words[0]))
        self.required, self.roots, self.groups = listed.values()

    def has_ended(self, answer):
        if answer["status"] == "time_limit" and self.time_limit:
            return answer["seconds"] >= self.time_limit - 1
        if answer["status"] == "time_limit" and self.gap:
            return answer["cost"] - answer["lower_bound"] <= self.gap * answer["cost"]
        return answer["status"] in PROVED

    def price(self, edges):
        """Infinite if they are no plan."""
        near = {}
        for one, other, cost in edges:
            if (min(one, other), max(one, other), cost) not in self.edges:
                return math.inf
            near.setdefault(one, []).append(other)
            near.setdefault(other, []).append(one)
        alone = sorted(self.prizes.keys() - self.groups, key=self.prizes.get, reverse=True)
        served = set(self.roots or [*near, *self.required, *alone][:1])
        waiting = list(served)
        while waiting:
            new = set(near.get(waiting.pop(), [])) - served
            served |= new
            waiting += new
        passes_a_group = any(len(near.get(group, [])) != 1 for group in self.groups & served)
        if passes_a_group or not served >= self.required | near.keys():
            return math.inf
        forgone = sum(prize for site, prize in self.prizes.items() if site not in served)
        return sum(cost for *_, cost in edges) + forgone


def small_request(name):
    """Its optimum is the cheapest of all sets of edges."""
    count = random.randint(3, 8)
    vertices = random.sample(range(1, count + 1), count)
    streets, groups = vertices[: (cut := random.randint(max(2, count - 3), count))], vertices[cut:]
    edges = [(*random.sample(streets, 2), random.randint(0, 9)) for _ in range(random.randint(2, 6))]
    edges += [(group, random.choice(streets), random.randint(0, 9)) for group in groups * 2]
    roots = streets[: random.randint(0, 2)]
    sites = [
        f"T {site}" if random.random() < 0.15 else f"TP {site} {random.randint(0, 15)}"
        for site in vertices[len(roots) :]
    ]
    sections = {
        "Graph": [f"Nodes {count}", f"Edges {len(edges)}", *("E %d %d %d" % edge for edge in edges)],
        "Terminals": [f"Terminals {len(sites)}", *sites, *(f"RootP {root}" for root in roots)],
        "Groups": [f"Groups {len(groups)}", *(f"G {group}" for group in groups)],
    }
    text = "".join("\n".join([f"SECTION {title}", *lines, "END\n"]) for title, lines in sections.items())
    request = Request(name, text + "EOF\n")
    plans = (plan for size in range(count) for plan in itertools.combinations(edges, size))
    request.least = request.most = min(map(request.price, plans))
    return request


@dataclass
class Told:
    request: Request
    peer: str
    asked: float
    returned: float
    answer: dict
    # Of its edges, if it has any.
    price: object


class Clients:
    """Each call goes to any peer and remembers nothing, so it stands for a new client."""

    def __init__(self, bench, peers):
        self.bench, self.peers, self.requests, self.record, self.refused = bench, peers, [], [], 0
        self.token = re.search(r'token = "(.+)"', (bench.folder / peers[0].keys / "client.toml").read_text())[1]
        self.proved = {}

    def call(self, method, path, request=None, body=None):
        peer, asked = random.choice(self.peers), time.monotonic()
        connection = http.client.HTTPConnection(peer.api, timeout=40)
        try:
            connection.request(method, f"/v1/{path}", body, {"Authorization": f"Bearer {self.token}"})
            reply = connection.getresponse()
            content, returned = reply.read(), time.monotonic()
        except (OSError, http.client.HTTPException):
            return time.sleep(0.1)
        finally:
            connection.close()
        if reply.status >= 300:
            self.refused += 1
            if reply.status != 503:
                self.bench.expect(False, f"{path} is valid", content)
            return time.sleep(0.1)
        answer = json.loads(content, parse_float=Decimal)
        if request:
            edges = answer.pop("edges")
            price = None if edges is None else request.price(edges)
            self.record.append(Told(request, peer.api, asked, returned, answer, price))
            request.taken_by = request.taken_by or peer
            if request.has_ended(answer):
                self.proved.setdefault(request.name, returned)
        return answer

    def submit(self, request, deadline):
        self.requests.append(request)
        ticket = None
        while not request.job and time.monotonic() < deadline:
            if ticket := ticket or self.call("POST", "tickets"):
                path = f"jobs?name={request.name}&ticket={ticket['ticket']}" + f"&gap={request.gap}" * bool(request.gap)
                path += f"&time_limit={request.time_limit}" * bool(request.time_limit)
                request.job = (self.call("POST", path, request, request.content) or {}).get("job")

    def read(self, request, with_edges):
        if request.job:
            return self.call("GET", f"jobs/{request.job}?edges={str(with_edges).lower()}", request)

    def open_requests(self):
        return [request for request in self.requests if request.name not in self.proved]

    def keep_reading(self, done):
        while not done.wait(0.05):
            among = (random.random() < 0.8 and self.open_requests()) or self.requests
            if among:
                request = random.choice(among)
                self.read(request, random.random() < request.share_of_reads_with_edges)

    def keep_submitting(self, invent, calm, deadline):
        for number in itertools.count():
            if calm.wait(0.2):
                return
            self.submit(invent(f"side-{number}"), deadline)

    def judge(self, request):
        record = sorted((told for told in self.record if told.request is request), key=lambda told: told.returned)
        cost_of = lambda told: math.inf if told.answer["cost"] is None else told.answer["cost"]
        most = min([request.most, *(told.price for told in record if told.price is not None)])
        faults = []
        for told in record:
            answer, cost = told.answer, cost_of(told)
            bound, is_proved = answer["lower_bound"] or 0, answer["status"] in PROVED
            before = [earlier for earlier in record if earlier.returned < told.asked]
            holds = {
                "is one job": answer["job"] == request.job,
                "does not stop unasked": request.has_ended(answer) or answer["status"] in ("queued", "running"),
                "costs what it says": told.price in (None, cost) and cost >= request.least,
                "has a true bound": bound <= most,
                "is the optimum": not is_proved or (cost <= most and (bound == cost or cost == math.inf)),
                "never gets worse": all(cost <= cost_of(earlier) for earlier in before),
                "keeps its bound": answer["status"] == "infeasible"
                or all(bound >= (earlier.answer["lower_bound"] or 0) for earlier in before),
                "stays ended": request.has_ended(answer) or not any(request.has_ended(old.answer) for old in before),
            }
            faults += [(what, told.peer, answer) for what, held in holds.items() if not held]
        self.bench.expect(not faults, f"each answer of {request.name}", (len(faults), faults[:2], request.text[:400]))
        self.bench.expect(request.name in self.proved, f"{request.name} ends", record[-1:] and record[-1].answer)


def play(bench, peers, requests, faults, seconds, invent=small_request):
    """Submits the requests and small ones beside them, during `faults()`. All must be proved within so many seconds."""
    clients, calm, done = Clients(bench, peers), threading.Event(), threading.Event()
    deadline = time.monotonic() + seconds
    with ThreadPoolExecutor(len(requests) + 5) as pool:
        readers = [pool.submit(clients.keep_reading, done) for _ in range(4)]
        writers = [pool.submit(clients.submit, request, deadline) for request in requests]
        writers.append(pool.submit(clients.keep_submitting, invent, calm, deadline))
        try:
            faults()
            calm.set()
            for writer in writers:
                writer.result()
            while clients.open_requests() and time.monotonic() < deadline:
                time.sleep(0.2)
        finally:
            calm.set()
            done.set()
        for reader in readers:
            reader.result()
    deadline = time.monotonic() + 30
    for request in clients.requests:
        while not (answer := clients.read(request, True)) and request.job and time.monotonic() < deadline:
            pass
        bench.expect(answer, f"{request.name} is served in the end")
        clients.judge(request)
    return clients


def kills(peers, seconds):
    """One peer dies every few seconds, and every third loses its disk. Halfway, all die at once."""
    for turn in range(turns := seconds // 4):
        time.sleep(3)
        victims = peers if turn == turns // 2 else random.sample(peers, 1)
        kill(victims, wipe=len(victims) == 1 and turn % 3 == 2 and abs(turn - turns // 2) > 1)
        time.sleep(1)
        for peer in victims:
            peer.start(peers)


def prizes_groups_and_exchanges_through_kills(bench, _):
    peers = bench.fleet("prizes", "a,b,c", 2)
    play(bench, peers, [], lambda: kills(peers, 40), 130)
    kill(peers)


def a_retry_finds_its_job_and_no_other_request_does(bench, _):
    peers = bench.fleet("retries", "a,b,c", 1)
    clients, text = Clients(bench, peers[:1]), small_request("retried").text

    def insist(*arguments, **options):
        deadline = time.monotonic() + 60
        while not (answer := clients.call(*arguments, **options)) and time.monotonic() < deadline:
            pass
        return answer

    ticket = insist("POST", "tickets")["ticket"]
    submit = lambda query="", file=text: insist("POST", f"jobs?ticket={ticket}{query}", body=file.encode())["job"]
    job = submit()
    bench.ask(peers, "result", job, "--wait")
    kill(peers[:1], wipe=True)
    peers[0].start(peers)
    bench.expect(submit() == job, "a retry at an empty peer")
    bench.expect(bench.ask(peers, "forget", job).code == 0, "the job is forgotten")
    bench.expect(submit() == job, "a retry of a forgotten job")
    queries = ["&gap=0.01", "&assurance=plain", "&name=south", "&priority=1"]
    jobs = {job, submit(file=text + "\n"), *map(submit, queries)}
    bench.expect(len(jobs) == 6, "another request with that ticket is another job", jobs)
    kill(peers)


STORIES = [prizes_groups_and_exchanges_through_kills, a_retry_finds_its_job_and_no_other_request_does]
