"""Holds the links of the manual and of the journal to the files and headings that exist."""

import re

from processes import REPOSITORY

DOCUMENT_PATHS = [
    *REPOSITORY.glob("*.md"),
    *REPOSITORY.glob("docs/*.md"),
    *REPOSITORY.glob("journal/**/*.md"),
]


def read_prose(path):
    return re.sub(r"^ *```.*?^ *```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(path):
    for link in re.findall(r"\]\(([^):\s]+)\)", re.sub(r"`[^`\n]*`", "", read_prose(path))):
        file_name, _, anchor = link.partition("#")
        target_path = path.parent / file_name if file_name else path
        if not target_path.exists() or (anchor and anchor not in list_anchors(target_path)):
            yield f"{path.relative_to(REPOSITORY)}: {link}"


def test_every_relative_link_has_its_file_and_heading():
    assert len(DOCUMENT_PATHS) > 30
    assert [link for path in DOCUMENT_PATHS for link in list_broken_links(path)] == []
