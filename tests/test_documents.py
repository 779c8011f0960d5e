"""The documents' links lead to files that exist."""

import re

from harness import ROOT


def test_every_link_leads_somewhere():
    documents = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/*.md")]
    links = [(document, link) for document in documents
             for link in re.findall(r"[^[]\]\((?!https?:)([^)#\s]+)", document.read_text())]
    assert links
    assert [f"{document.name}: {link}" for document, link in links
            if not (document.parent / link).exists()] == []
