"""The manual agrees with the product, and its links resolve."""

import json
import re
import tomllib
from functools import reduce

import pytest

from harness.cluster import REPOSITORY_ROOT, run_program, run_temporary_cluster

ROW_PATTERN = re.compile(r"^\| `([\w.]+)` \| ?(?:`([^`]*)`)?", re.M)
DOCUMENTED = dict(ROW_PATTERN.findall((REPOSITORY_ROOT / "docs/configuration.md").read_text()))
SETTING_PREFIX = "lakeshared."


@pytest.fixture(scope="module")
def default_cluster():
    with run_temporary_cluster() as cluster:
        yield cluster


def list_accepted_keys(config_text, section, directory):
    """The error for an unknown key names all others, also those without a default."""
    header = rf"^\[+{section}\]+\n" if section else r"\A"
    path = directory / "cluster.toml"
    path.write_text(re.sub(header, r"\g<0>unknown_key = 1\n", config_text, flags=re.M))
    with pytest.raises(RuntimeError, match="unknown field") as error:
        run_program("lakeshared", "dsn", "--config", path)
    return re.findall(r"`(\w+)`", str(error.value).rpartition("expected")[2])


def test_every_configuration_key_is_documented_with_its_default(default_cluster, tmp_path):
    config_text = default_cluster.config_path.read_text()
    config = tomllib.loads(config_text)
    keys = set()
    for name in list_accepted_keys(config_text, None, tmp_path):
        if isinstance(config.get(name), dict | list):
            keys |= {f"{name}.{key}" for key in list_accepted_keys(config_text, name, tmp_path)}
        else:
            keys.add(name)
    assert keys == {key for key in DOCUMENTED if not key.startswith(SETTING_PREFIX)}
    for key in filter(DOCUMENTED.get, keys):
        assert json.dumps(reduce(dict.get, key.split("."), config)).strip('"') == DOCUMENTED[key], (
            key
        )


def test_every_setting_is_documented_with_its_default(default_cluster):
    sql = "SELECT name, current_setting(name) FROM pg_settings WHERE starts_with(name, %s)"
    with default_cluster.connect_to_reader() as reader:
        values = dict(reader.execute(sql, [SETTING_PREFIX]).fetchall())
    values |= default_cluster.query(sql, [SETTING_PREFIX])
    names = {name for name in DOCUMENTED if name.startswith(SETTING_PREFIX)}
    # `pg_settings` omits some settings. `SHOW` fails for one that does not exist.
    values |= {name: default_cluster.query(f"SHOW {name}")[0][0] for name in names - set(values)}
    assert set(values) == names
    for name, value in values.items():
        assert DOCUMENTED[name] in ("", value), name


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_links_resolve():
    broken_links = []
    for path in [*REPOSITORY_ROOT.glob("*.md"), *REPOSITORY_ROOT.glob("docs/**/*.md")]:
        for name, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", path.read_text()):
            target = path.parent / name if name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.name}: {name}#{anchor}")
    assert broken_links == []


def test_journal_index_lists_every_entry():
    directory = REPOSITORY_ROOT / "journal"
    names = re.findall(r"\]\(([\w-]+\.md)\)", (directory / "README.md").read_text())
    assert {*names, "README.md"} == {path.name for path in directory.glob("*.md")}
