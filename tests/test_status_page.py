"""The status page, as Chromium renders it. Set ROAMTREE_SCREENSHOTS to a folder to keep pictures."""

import contextlib
import json
import os
import subprocess
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import escape, wait_until
from load import RATE, bench
from web import get


class Page:
    def __init__(self, driver):
        self.driver = driver

    def run(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def texts(self, selector):
        """In one step, since the page replaces its elements every second."""
        return self.run("return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)",
                        selector)

    def await_text(self, selector, words):
        wait_until(lambda: any(words in text for text in self.texts(selector)))

    def click(self, selector):
        self.driver.find_element("css selector", selector).click()

    def colours(self, canvas):
        """Of the pixels to the right of its labels."""
        return [tuple(colour) for colour in self.run("""
            const canvas = document.getElementById(arguments[0]);
            const copy = new OffscreenCanvas(canvas.width - 140, canvas.height).getContext('2d');
            copy.drawImage(canvas, -140, 0);
            const {data} = copy.getImageData(0, 0, copy.canvas.width, canvas.height);
            const colours = new Map();
            for (let i = 0; i < data.length; i += 4) {
              const colour = [...data.subarray(i, i + 3)];
              colours.set(String(colour), colour);
            }
            return [...colours.values()];""", canvas)]

    def photograph(self, name):
        if folder := os.environ.get("ROAMTREE_SCREENSHOTS"):
            self.driver.save_screenshot(str(Path(folder, name + ".png")))

    def complaints(self):
        return [entry["message"] for entry in self.driver.get_log("browser")]


@pytest.fixture
def page(tmp_path):
    options = webdriver.ChromeOptions()
    # The sandbox refuses to run as root. Any host but this one is unreachable.
    for flag in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1440,1800",
                 f"--user-data-dir={tmp_path}/chromium", "--no-proxy-server",
                 "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"):
        options.add_argument(flag)
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        # On a busy machine, the browser's own start page complains that its fonts are slow.
        driver.get("about:blank")
        driver.get_log("browser")
        yield Page(driver)


@contextlib.contextmanager
def sale(cluster, policy):
    command = bench(cluster, "run", "--clients", 2, "--seconds", 300, "--rate", RATE, "--policy",
                    policy, "--stop-file", cluster.directory / policy)
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        try:
            yield
        finally:
            (cluster.directory / policy).touch()


def test_it_shows_an_on_sale_and_the_loss_of_a_server(new_cluster, page):
    cluster = new_cluster(4)
    subprocess.run(bench(cluster, "load"), check=True, capture_output=True)
    url = cluster.servers[0]["page"]
    page.driver.get(url)
    page.await_text("#verdict", "Healthy")
    page.await_text("#facts", "100k keys · 4 servers")
    # The load was spread before the page was opened.
    page.click("#spans [value='180']")
    page.await_text("#moves li", "evening out data")

    with sale(cluster, "fetch"):
        page.await_text("#ranges .way", "fetched")
        page.click("#modes [value=way]")
        # By hue alone: the brightness is relative to the load that came before.
        assert any(green > max(2 * red, blue) for red, green, blue in page.colours("heat"))

    with sale(cluster, "adaptive"):
        page.await_text("#ranges .way", "shipped")
        for kind in ("lookup", "scan", "write"):
            page.await_text(f"#{kind}", "median")
        page.click("#modes [value=traffic]")
        assert len(page.colours("heat")) > 20
        page.photograph("sale")

        cluster.kill(2)
        page.await_text(f"#servers li[data-address='{cluster.servers[2]['address']}']", "down")
        page.await_text("#verdict", "under-replicated")
        page.await_text("#servers li", "do not stop")
        page.await_text("#lookup", "median")
        page.photograph("server-down")

    page.click("#pause")
    heat = page.driver.find_element("id", "heat")
    before = page.colours("heat")
    drag = webdriver.ActionChains(page.driver)
    drag.move_to_element(heat).click_and_hold().move_by_offset(0, 60).release().perform()
    assert page.colours("heat") != before
    page.click("#unzoom")
    page.click("#pause")

    fetched = page.run("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert fetched and all(name.startswith(url) for name in fetched)
    assert page.complaints() == []

    cluster.kill(0)
    page.await_text("#verdict", "does not answer")


@pytest.mark.sanitized
def test_keys_are_shown_as_text_whatever_they_hold(new_cluster, page):
    cluster = new_cluster()
    key = b"</li><img src=x onerror=alert(1)>\"'\xff\xe2\x80\xae&lt;"
    page.driver.get(cluster.servers[0]["page"])

    def is_shown():
        cluster("load", "-", stdin=f"{escape(key)}\tv\n")
        return escape(key) in page.texts("#ranges .key")

    wait_until(is_shown)
    assert page.texts("main img") == []
    assert page.complaints() == []


def test_it_stays_legible_with_120_servers(cluster, page):
    """Three real servers' survey is multiplied by forty on its way in, and one of them is lost."""
    url = cluster.servers[0]["page"]
    survey = json.loads(get(url + "cluster.json?seconds=60")[1])
    real = survey["status"]["servers"]
    survey["status"]["servers"] = [
        {**real[i % 3], "address": f"10.0.{i // 2}.1:{7400 + i % 2}", "machine": f"rack{i // 2}",
         "up": i != 77, "safe_to_stop": True, "recovering": 0} for i in range(120)]
    for second in survey["seconds"]:
        second["servers"] = [{**second["servers"][0], "server": i, "operations": [0, 0, 0, i, 0],
                              "keys": [[], [], [], [f"{i:016x}"], []]} for i in range(120)]
    page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {
        "source": f"fetch = async () => Response.json({json.dumps(survey)})"})
    page.driver.get(url)

    page.await_text("#facts", "119 of 120 servers up")
    tiles = page.texts("#servers li")
    assert len(tiles) == 120 and tiles[0].split() == ["rack38:7401", "down"]
    assert page.run("""return [...document.querySelectorAll('#servers b')]
                               .every(name => name.scrollWidth <= name.clientWidth)""")
    assert page.run("return document.body.scrollHeight") < 1600
    assert page.run("return document.documentElement.scrollWidth <= innerWidth")
    assert page.complaints() == []
    page.photograph("many-servers")


# Feeds made-up surveys to the page's own classes. Each server reads 300 random keys a second.
CHARTS = """
    const {History} = await import('./history.js');
    const {HeatMap} = await import('./heat_map.js');
    const {Lanes, Rates} = await import('./charts.js');
    let seed = 1;
    const random = (below) => (seed = seed * 48271 % 2147483647) % below;
    const anyKey = () => (0x1000 + random(0xe000)).toString(16);
    const history = new History();
    const survey = (time, listed, telling = listed, key = anyKey) => history.take({
      now_ms: (time + 1.5) * 1000, landmarks: ['1000', '8000'],
      status: {servers: listed.map((name) => ({address: name, machine: name, up: true}))},
      seconds: [{time, moves: [], servers: telling.map((name) => ({
        server: listed.indexOf(name), operations: [0, 1000 + random(50) + time, 0, 0, 0],
        keys: [[], Array.from({length: 300}, key), [], [], []]}))}]});
    const canvas = () => document.body.appendChild(
      Object.assign(document.createElement('canvas'), {style: 'width: 732px; height: 270px'}));
    const charts = [HeatMap, Lanes, Rates].map((Chart) => new Chart(canvas()));
    const columnsAt = (time) => charts.map((chart) => {
      chart.draw(history, {end: history.end, span: 60, mode: 'traffic', bounds: null});
      const {pen} = chart.plot;
      return String(pen.getImageData(chart.plot.x(time + 0.5), 0, 1, pen.canvas.height).data);
    });
"""


def test_the_past_stays_as_it_was_drawn_until_the_traffic_changes(cluster, page):
    page.driver.get(cluster.servers[0]["page"])
    unchanged, rows_of_new_event = page.run("return (async () => {" + CHARTS + """
        let time = 0;
        while (time < 60) survey(++time, ['a', 'b', 'c']);
        const before = columnsAt(55);
        while (time < 80) survey(++time, ['a', 'b', 'c']), columnsAt(55);
        const unchanged = columnsAt(55).map((column, chart) => column === before[chart]);
        while (time < 85) survey(++time, ['a', 'b', 'c'], undefined, () => '5000' + anyKey()), columnsAt(55);
        return [unchanged, charts[0].axis.lows.filter((key) => key.startsWith('5000')).length];
    })()""")
    assert unchanged == [True] * 3
    assert rows_of_new_event > 5


def test_a_later_survey_takes_nothing_from_the_past_and_a_gap_in_it_is_named(cluster, page):
    page.driver.get(cluster.servers[0]["page"])
    servers, kept_colour, words = page.run("return (async () => {" + CHARTS + """
        survey(1, ['b', 'c', 'd'], ['b']);
        const colour = String(history.server('b').colour);
        survey(1, ['a', 'b', 'c', 'd'], ['c', 'd']);
        return [[...history.at(1).servers.keys()], colour === String(history.server('b').colour),
                charts[2].describe(history.at(1), 0, history).at(-1)];
    })()""")
    assert (servers, kept_colour) == (["b", "c", "d"], True)
    assert "without 1 of 4 servers" in words
