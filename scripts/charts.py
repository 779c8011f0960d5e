"""The plots of scripts/compare-policies and scripts/failures-of-scale. gnuplot draws them."""

import statistics
import subprocess

OURS, OTHERS = 0xD9622B, 0x8496A8


def draw(path, title, heights, panels):
    """Each panel is a list of gnuplot's commands, and gets its height in pixels."""
    script = [f"set terminal svg size 760,{sum(heights) + 40} noenhanced background 'white'",
              f"set output '{path}'", "unset key", f"set multiplot title '{title}'"]
    top = sum(heights)
    for height, panel in zip(heights, panels):
        top -= height
        script += [f"set origin 0,{top / (sum(heights) + 40)}",
                   f"set size 1,{height / (sum(heights) + 40)}", *panel]
    subprocess.run(["gnuplot"], input="\n".join(script) + "\n", text=True, check=True)


def bars(path, title, panels, form):
    """`panels` maps workloads to policies to runs' figures. A bar is a median, and a dot a run."""
    def panel(workload, policies):
        rows = list(enumerate(policies.items()))
        most = max(max(runs) for runs in policies.values()) or 1
        return [
            f"set title '{workload}'; set lmargin 28; unset xtics; set border 2",
            f"set xrange [0:{most * 1.2}]; set yrange [{len(rows) - 0.5}:-0.5]; set ytics nomirror",
            "plot '-' using 2:1:(0):2:($1-0.4):($1+0.4):3:ytic(4) with boxxyerror"
            " fill solid linecolor rgb variable,"
            " '-' with points pointtype 7 pointsize 0.3 linecolor 'black',"
            " '-' with labels left offset 1,0",
            *(f'{row} {statistics.median(runs)} {OURS if policy.startswith("adaptive") else OTHERS}'
              f' "{policy}"' for row, (policy, runs) in rows), "e",
            *(f"{run} {row}" for row, (_, runs) in rows for run in runs), "e",
            *(f'{max(runs)} {row} "{statistics.median(runs):{form}}"' for row, (_, runs) in rows), "e",
        ]

    draw(path, title, [70 + 20 * len(policies) for policies in panels.values()],
         [panel(*each) for each in panels.items()])


def timelines(path, title, panels, step_s):
    """`panels` maps names to figures that are `step_s` apart."""
    draw(path, title, [170] * len(panels), [
        [f"set title '{name}'; set lmargin 9; set yrange [0:1<*]; set format x '%g s'",
         f"plot '-' with lines linecolor rgb {OURS}",
         *(f"{i * step_s} {figure}" for i, figure in enumerate(figures)), "e"]
        for name, figures in panels.items()])
