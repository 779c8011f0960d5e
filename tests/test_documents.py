"""The documents' links lead to files that exist."""

import re

from harness import ROOT


def dead_links(documents):
    links = [(document, link) for document in documents
             for link in re.findall(r"[^[]\]\((?!https?:)([^)#\s]+)", document.read_text())]
    assert links
    return [f"{document.name}: {link}" for document, link in links if not (document.parent / link).exists()]


def test_every_link_leads_somewhere():
    assert dead_links([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/*.md")]) == []
