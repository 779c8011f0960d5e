"""The documents' links lead to files that exist."""

import re

from harness import ROOT


def dead_links(documents):
    links = [(document, link) for document in documents
             for link in re.findall(r"[^[]\]\((?!https?:)([^)#\s]+)", document.read_text())]
    assert links
    return [f"{document.name}: {link}" for document, link in links if not (document.parent / link).exists()]


def test_every_link_leads_somewhere():
    patterns = ("*.md", "docs/**/*.md", "journal/**/*.md")
    assert dead_links([path for pattern in patterns for path in ROOT.glob(pattern)]) == []
