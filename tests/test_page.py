"""The page, in headless Chromium, against a running fleet. Screenshots go to each test's temporary folder."""

import base64
import json
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from conftest import PATIENCE_SECONDS, ROOT, eventually, gridwise
from playwright.sync_api import expect

expect.set_options(timeout=PATIENCE_SECONDS * 1000)

HOSTILE = "<img src=x onerror=alert(1)>"
# It sleeps instead of computing, for hours.
ENDLESS = b"SYNTHETIC nodes=10000001 seed=1 pace_us=20000"

COUNT_PIXELS = """async ([png, colour, within]) => {
    const image = await createImageBitmap(new Blob([Uint8Array.from(atob(png), (byte) => byte.charCodeAt())]));
    const pen = new OffscreenCanvas(image.width, image.height).getContext("2d");
    pen.drawImage(image, 0, 0);
    const { data } = pen.getImageData(0, 0, image.width, image.height);
    let count = 0;
    for (let at = 0; at < data.length; at += 4) count += colour.every((own, part) => Math.abs(data[at + part] - own) < within);
    return count;
}"""
NEW = (11, 110, 117)


def expect_drawn(page, colour, least=200, within=8):
    """Counts the pixels of that colour that the screen shows of the map, below its tools."""

    def count():
        box = page.locator("#map").bounding_box()
        png = page.screenshot(clip=box | {"y": box["y"] + 50, "height": box["height"] - 50})
        return page.evaluate(COUNT_PIXELS, [base64.b64encode(png).decode(), list(colour), within])

    eventually(lambda: count() > least)


def upload(page, **files):
    if not page.locator("#upload").is_visible():
        page.click("#new-job")
    for field, (name, content) in files.items():
        page.set_input_files(f"[name={field}]", {"name": name, "mimeType": "text/plain", "buffer": content})
    page.click("[name=start]")


def download(page, kind):
    with page.expect_download() as started:
        page.click(f"[data-download='{kind}']")
    return Path(started.value.path())


def test_nothing_shows_without_the_credential(stranger, lab):
    job = json.loads(lab.request("/v1/jobs?name=secret", ENDLESS))["job"]
    for path in ["watch", f"watch/{job}/timeline", f"watch/{job}/plan?format=csv"]:
        assert stranger.request.get(f"{stranger.url}v1/{path}").status == 401
    assert stranger.request.post(f"{stranger.url}v1/import").status == 401
    stranger.fill("#token", "guess")
    stranger.press("#token", "Enter")
    expect(stranger.locator("#sign-in-error")).to_contain_text("Refused")
    assert "secret" not in stranger.content()
    stranger.set_input_files("#credential-file", lab.client)
    expect(stranger.locator("#job-name")).to_have_text("secret")
    stranger.click("#sign-out")
    expect(stranger.locator("#sign-in")).to_be_visible()
    assert "secret" not in stranger.content()


def test_a_token_is_sent_as_it_was_written(stranger):
    for typed, sent in [("base64+/=", "base64+/="), ("gu€ss", "gu?ss")]:
        with stranger.expect_request("**/v1/watch") as asked:
            stranger.fill("#token", typed)
            stranger.press("#token", "Enter")
        assert asked.value.headers["authorization"] == f"Bearer {sent}"
        stranger.wait_for_function("() => sessionStorage.length === 0")


def test_a_spreadsheet_becomes_a_map_and_names_stay_text(page):
    towns = f"id,name,lat,lon,serve\na,{HOSTILE},50,8,1\nb,Bonn,51,9,1\nc,Celle,50,10,1\nx,Crossing,50.4,9,0"
    routes = "from,to,cost\na,x,1\nb,x,1\nc,x,12345678901234.5678\na,b,3"
    upload(page, towns=(f"{HOSTILE}.csv", towns.encode()), routes=("routes.csv", f"{routes}\na,z,1".encode()))
    expect(page.locator("#upload-error")).to_contain_text("routes.csv: row 6, column `to`")
    page.check("[name=certify]")
    upload(page, routes=("routes.csv", routes.encode()))

    expect(page.locator("#job-status")).to_have_text("Optimal")
    expect(page.locator("#cost")).to_have_text("12,345,678,901,236.5678")
    expect(page.locator("#map-caption")).to_contain_text("3 towns to serve, 3 cables")
    for shown in ["#job-name", "#jobs b", ".town-label >> nth=0"]:
        expect(page.locator(shown)).to_have_text(HOSTILE)
    page.mouse.move(*map(page.locator(".town-label").first.bounding_box().get, "xy"))
    expect(page.locator("#tooltip")).to_have_text(HOSTILE)
    assert page.locator("img[src=x]").count() == 0

    assert len(json.loads(download(page, "geojson").read_text())["features"]) == 3 + 4
    assert "\nx,c,12345678901234.5678,Crossing,Celle," in download(page, "csv").read_text()
    gridwise("check", download(page, "stp"), download(page, "json"), "--certificate", download(page, "proof"))


def test_a_running_job_shows_its_progress_and_can_be_cancelled_and_resumed(page, lab):
    upload(page, instances=("long.txt", ENDLESS))
    expect(page.locator("#job-status")).to_have_text("Searching")
    expect(page.locator("#share-text")).to_contain_text("% done")
    expect(page.locator("#sites .quiet")).to_have_text(["1 live, 1 busy, 0 dead"] * 3)
    expect(page.locator("#chart canvas")).to_be_visible()
    page.once("dialog", lambda question: question.accept())
    page.click("#cancel")
    expect(page.locator("#job-status")).to_have_text("Cancelled")
    assert lab.run("result", "long")["status"] == "cancelled"
    page.click("#resume")
    expect(page.locator("#job-status")).to_have_text("Searching")
    assert lab.run("result", "long")["resumes"]


def test_no_other_job_takes_the_place_of_one_that_is_deleted(page, lab):
    upload(page, towns=("other.csv", b"id,lat,lon\na,50,8"))
    expect(page.locator("#job-name")).to_have_text("other")
    upload(page, towns=("fiji.csv", b"id,lat,lon\nSuva,-18.1,178.4\nLakeba,-18.2,-178.8"))
    expect(page.locator("#map-caption")).to_contain_text("2 towns to serve, 1 cable")
    suva, lakeba = (page.locator(".town-label", has_text=name).bounding_box() for name in ["Suva", "Lakeba"])
    assert suva["x"] < lakeba["x"], "the date line parts the map"

    expect(page.locator("#job-status")).to_have_text("Optimal")
    lab.run("forget", page.inner_text("#job-id"))
    expect(page.locator("#no-map")).to_contain_text("it has been deleted")
    expect(page.locator("#job")).to_be_hidden()


def test_it_says_when_its_peer_is_cut_off(page, lab):
    upload(page, instances=("long.txt", ENDLESS))
    expect(page.locator("#job-status")).to_have_text("Searching")
    alarm = page.locator("#alarm")
    expect(alarm).to_be_hidden()
    lab.signal(signal.SIGSTOP, 1, 2)
    expect(page.locator("#job-status")).to_have_text("Unsure")
    expect(alarm).to_contain_text("This peer is cut off from the other sites")
    expect(page.locator("#sites .dead")).to_have_count(2)
    lab.signal(signal.SIGCONT, 1, 2)
    expect(alarm).to_be_hidden()
    lab.signal(signal.SIGKILL, 0)
    expect(alarm).to_contain_text("the peer does not answer")


def test_6000_towns_and_900_peers_are_drawn(page, lab, tmp_path):
    """The towns are real. The peers are patched into the real overview."""

    def inflate(route):
        overview = json.loads(lab.request("/v1/watch"))
        for site in overview["fleet"]["sites"]:
            site["peers"] = [
                dict(address=HOSTILE, alive=peer >= 7, threads=1, busy=peer % 2) for peer in range(300)
            ]
        route.fulfill(json=overview)

    page.route("**/v1/watch", inflate)
    instance, plan = tmp_path / "germany.stp", tmp_path / "plan.geojson"
    gridwise("import", "--towns", ROOT / "examples/germany/towns.csv", "-o", instance)
    lab.run("result", lab.run("submit", instance)["job"], "--wait", "--geojson", plan)

    expect(page.locator("#job-status")).to_have_text("Optimal")
    expect(page.locator("#map-caption")).to_contain_text(
        re.compile("6,000 towns to serve, 5,999 cables.*over those")
    )
    expect(page.locator(".town-label").first).to_have_text("Berlin")
    expect(page.locator("#sites .quiet")).to_have_text(["293 live, 147 busy, 7 dead"] * 3)
    expect_drawn(page, NEW, least=5000, within=20)
    assert json.loads(download(page, "geojson").read_text()) == json.loads(plan.read_text())
    page.unroute_all(behavior="ignoreErrors")


def test_many_watchers_cost_the_fleet_no_more_than_one(lab):
    instance = (ROOT / "examples/dense-core.stp").read_bytes()
    solved = json.loads(lab.request("/v1/jobs?time_limit=1", instance))["job"]
    lab.request(f"/v1/jobs/{solved}?wait=60")
    running = [json.loads(lab.request("/v1/jobs", ENDLESS))["job"] for _ in range(3)]

    def watch(until):
        while time.monotonic() < until:
            if all(job["answer"] for job in json.loads(lab.request("/v1/watch"))["jobs"]):
                lab.request(f"/v1/watch/{running[0]}/timeline")
                lab.request(f"/v1/watch/{solved}/plan?format=csv")
            time.sleep(1)

    def sent():
        return int(re.search(r"sent_messages_total (\d+)", lab.request("/metrics"))[1])

    def messages_per_second(watchers, seconds=6):
        before, started = sent(), time.monotonic()
        with ThreadPoolExecutor(watchers) as threads:
            watching = []
            for _ in range(watchers):
                watching.append(threads.submit(watch, started + seconds))
                time.sleep(1 / watchers)
            [watcher.result() for watcher in watching]
        return (sent() - before) / (time.monotonic() - started)

    messages_per_second(1, seconds=3)  # Lets the first stealing die down.
    one, many = messages_per_second(1), messages_per_second(50)
    print(f"messages a second: {one:.1f} with one watcher, {many:.1f} with 50")
    assert many < 1.5 * one
