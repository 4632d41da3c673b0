"""A profile's settings, and connections through psycopg2."""

from contextlib import contextmanager
from dataclasses import dataclass

import psycopg2
from dbt.adapters.contracts.connection import AdapterResponse, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError


@dataclass
class TidemarkCredentials(Credentials):
    database: str = "tidemark"
    schema: str = "public"
    host: str = "localhost"
    port: int = 5440
    user: str = "tidemark"
    password: str | None = None
    role: str | None = None
    sslmode: str | None = None
    sslrootcert: str | None = None
    retry_seconds: int = 600

    _ALIASES = {"dbname": "database", "pass": "password"}  # noqa: RUF012

    @property
    def type(self):
        return "tidemark"

    @property
    def unique_field(self):
        return self.host

    def _connection_keys(self):
        return ("host", "port", "user", "role", "database", "schema", "sslmode")


class Refusal(DbtDatabaseError):
    """An error from the server, with its SQLSTATE."""

    def __init__(self, error):
        super().__init__(str(error).strip())
        self.state = error.pgcode


class TidemarkConnectionManager(SQLConnectionManager):
    TYPE = "tidemark"

    @classmethod
    def open(cls, connection):
        profile = connection.credentials

        def connect():
            keys = ("host", "port", "user", "password", "database", "sslmode", "sslrootcert")
            handle = psycopg2.connect(application_name="dbt", **{key: getattr(profile, key) for key in keys})
            # dbt sends BEGIN itself.
            handle.autocommit = True
            if profile.role:
                handle.cursor().execute("SET ROLE %s", [profile.role])
            return handle

        return cls.retry_connection(connection, connect, AdapterLogger("Tidemark"), [psycopg2.OperationalError])

    @contextmanager
    def exception_handler(self, sql):
        try:
            yield
        except psycopg2.Error as error:
            self.rollback_if_open()
            raise Refusal(error) from error

    @classmethod
    def _rollback_handle(cls, connection):
        if not connection.handle.closed:
            connection.handle.cursor().execute("ROLLBACK")

    @classmethod
    def get_response(cls, cursor):
        return AdapterResponse(_message=cursor.statusmessage, rows_affected=cursor.rowcount)

    @classmethod
    def data_type_code_to_name(cls, type_code):
        known = psycopg2.extensions.string_types.get(type_code)
        return known.name if known else f"type {type_code}"

    def cancel(self, connection):
        connection.handle.cancel()
