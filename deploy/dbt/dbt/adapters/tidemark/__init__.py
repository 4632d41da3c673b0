"""What dbt loads for a profile with `type: tidemark`."""

from pathlib import Path

from dbt.adapters.base import AdapterPlugin

from .adapter import TidemarkAdapter
from .connections import TidemarkCredentials

Plugin = AdapterPlugin(
    adapter=TidemarkAdapter,
    credentials=TidemarkCredentials,
    include_path=str(Path(__file__).parents[2] / "include" / "tidemark"),
)
