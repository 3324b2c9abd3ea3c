"""Includes under src/ point down the layers of docs/internals.md, and form no cycle."""

import re
from collections import defaultdict
from graphlib import CycleError, TopologicalSorter

import pytest
from processes import REPOSITORY

SINGLE_COMPONENT_LAYERS = ["base", "wire", "transport", "policy", "control"]
LAYERS = [*SINGLE_COMPONENT_LAYERS, "roles", "drivers", "media", "testing", "apps"]
INCLUDE_PATTERN = re.compile(r'^\s*#\s*include\s*["<](.+?)[">]', re.MULTILINE)


def get_component(path):
    return "/".join(path.parts[: 1 if path.parts[0] in SINGLE_COMPONENT_LAYERS else 2])


def list_includes(root):
    """Yields (source, header), relative to `root`, for each include of another component."""
    root = root.resolve()
    for source in sorted([*root.rglob("*.h"), *root.rglob("*.cpp")]):
        for name in INCLUDE_PATTERN.findall(source.read_text()):
            for header in ((source.parent / name).resolve(), (root / name).resolve()):
                if header.is_file() and header.is_relative_to(root):
                    paths = source.relative_to(root), header.relative_to(root)
                    if get_component(paths[0]) != get_component(paths[1]):
                        yield paths
                    break


def is_include_allowed(source, header):
    source_layer, header_layer = source.parts[0], header.parts[0]
    if header_layer == "roles":
        return source_layer in ("testing", "apps")
    return LAYERS.index(header_layer) <= LAYERS.index(source_layer)


def find_forbidden_includes(root):
    return [
        (str(source), str(header))
        for source, header in list_includes(root)
        if not is_include_allowed(source, header)
    ]


def check_acyclic(root):
    """Raises CycleError, which names the components, if their includes form a cycle."""
    dependencies = defaultdict(set)
    for source, header in list_includes(root):
        dependencies[get_component(source)].add(get_component(header))
    TopologicalSorter(dependencies).prepare()


def write_sources(root, sources):
    for name, text in sources.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text + "\n")


def test_every_directory_is_a_layer():
    assert {path.name for path in (REPOSITORY / "src").iterdir()} == set(LAYERS)


def test_sources_have_no_forbidden_include():
    assert find_forbidden_includes(REPOSITORY / "src") == []


def test_components_form_no_cycle():
    check_acyclic(REPOSITORY / "src")


@pytest.mark.parametrize(
    ("source", "header", "operand"),
    [
        ("base/a.h", "wire/b.h", '"wire/b.h"'),
        ("roles/edge/a.cpp", "drivers/posix/b.h", "<drivers/posix/b.h>"),
        ("roles/edge/a.cpp", "roles/fog/b.h", '"roles/fog/b.h"'),
        ("roles/edge/a.cpp", "roles/fog/b.h", '"../fog/b.h"'),
        ("media/ingest/a.h", "roles/origin/b.h", '"roles/origin/b.h"'),
    ],
)
def test_planted_include_is_found(tmp_path, source, header, operand):
    allowed_source = {"apps/cli/main.cpp": f'#include "{header}"'}
    write_sources(tmp_path, {source: f"#include {operand}", header: "", **allowed_source})
    assert find_forbidden_includes(tmp_path) == [(source, header)]


def test_planted_cycle_is_found(tmp_path):
    sources = {"apps/a/a.h": '#include "apps/b/b.h"', "apps/b/b.h": '#include "apps/a/a.h"'}
    write_sources(tmp_path, sources)
    with pytest.raises(CycleError):
        check_acyclic(tmp_path)
