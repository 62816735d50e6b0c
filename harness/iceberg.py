"""Opens published tables with PyIceberg."""

import json
import tomllib
from typing import Any

from pyiceberg.table import StaticTable

from harness.cluster import Cluster


def find_table(cluster: Cluster, name: str) -> Any:
    tables = json.loads(cluster.run_admin_command("iceberg", "list", "--json"))
    return next((table for table in tables if table["table"] == name), None)


def open_table(cluster: Cluster, name: str) -> StaticTable:
    store = tomllib.loads(cluster.config_path.read_text())["object_store"]
    properties = {
        "s3.endpoint": store["endpoint"],
        "s3.region": store["region"],
        "s3.access-key-id": store["access_key_id"],
        "s3.secret-access-key": store["secret_access_key"],
    }
    return StaticTable.from_metadata(find_table(cluster, name)["location"], properties)
