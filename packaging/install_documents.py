"""install_documents.py SOURCES DESTINATION VERSION MAINTAINER

Installs the documents, the journal and the examples in the layout that they have in the sources, so
that the links between them hold. A link to a file that is not installed, such as source code,
becomes plain text that gives the file's path. Also writes the changelog that Debian asks for.
"""

import email.utils
import gzip
import os
import re
import shutil
import sys
from pathlib import Path

INSTALLED = ("README.md", "CHANGELOG.md", "docs", "journal", "examples")
LINK = re.compile(r"\[([^][]*)\]\((?!https?:)([^)#\s]+)[^)\s]*\)")


def without_dead_links(text, folder, sources):
    def replace(link):
        target = Path(os.path.normpath(folder / link[2])).relative_to(sources)
        if target.parts and target.parts[0] in INSTALLED:
            return link[0]
        if link[1].strip("`/") == str(target):
            return link[1]
        return f"{link[1]} (`{target}` in the sources)"

    return LINK.sub(replace, text)


def copy(source, sources, destination):
    target = destination / source.relative_to(sources)
    target.parent.mkdir(parents=True, exist_ok=True)
    if source.suffix == ".md":
        target.write_text(without_dead_links(source.read_text("utf-8"), source.parent, sources), "utf-8")
    else:
        shutil.copyfile(source, target)


def write_changelog(sources, destination, version, maintainer):
    changed_at = int(os.environ.get("SOURCE_DATE_EPOCH", (sources / "CHANGELOG.md").stat().st_mtime))
    text = (f"roamtree ({version}) unstable; urgency=medium\n\n  * See CHANGELOG.md.\n\n"
            f" -- {maintainer}  {email.utils.formatdate(changed_at)}\n")
    (destination / "changelog.gz").write_bytes(gzip.compress(text.encode(), mtime=0))


def main(sources, destination, version, maintainer):
    sources, destination = Path(sources), Path(destination)
    os.umask(0o022)
    for name in INSTALLED:
        for path in [sources / name, *(sources / name).rglob("*")]:
            if path.is_file() and "__pycache__" not in path.parts:
                copy(path, sources, destination)
    write_changelog(sources, destination, version, maintainer)


if __name__ == "__main__":
    main(*sys.argv[1:])
