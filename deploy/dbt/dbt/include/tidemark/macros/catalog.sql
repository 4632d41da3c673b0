{% macro tidemark_literal(text) %}'{{ text | string | replace("'", "''") }}'{% endmacro %}

{% macro tidemark__list_relations_without_caching(schema_relation) %}
  {{ return(run_query(
    "SELECT current_database(), relname, nspname,
       CASE relkind WHEN 'r' THEN 'table' WHEN 'v' THEN 'view' WHEN 'm' THEN 'materialized_view' ELSE 'external' END
     FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
     WHERE relkind <> 'i' AND nspname = " ~ tidemark_literal(schema_relation.schema))) }}
{% endmacro %}

{% macro tidemark__list_schemas(database) %}
  {{ return(run_query("SELECT nspname FROM pg_namespace")) }}
{% endmacro %}

{% macro tidemark__get_columns_in_relation(relation) %}
  {{ return(sql_convert_columns_in_relation(run_query(
    "SELECT column_name, data_type, character_maximum_length, numeric_precision, numeric_scale
     FROM information_schema.columns WHERE table_schema = " ~ tidemark_literal(relation.schema)
     ~ " AND table_name = " ~ tidemark_literal(relation.identifier) ~ " ORDER BY ordinal_position"))) }}
{% endmacro %}

{% macro tidemark__get_catalog(information_schema, schemas) %}
  {% set query %}
    SELECT current_database() AS table_database, nspname AS table_schema, relname AS table_name,
      CASE relkind WHEN 'r' THEN 'BASE TABLE' WHEN 'v' THEN 'VIEW' WHEN 'm' THEN 'MATERIALIZED VIEW' ELSE 'SOURCE' END
        AS table_type,
      obj_description(c.oid) AS table_comment, pg_get_userbyid(relowner) AS table_owner, attname AS column_name,
      attnum AS column_index, format_type(atttypid, atttypmod) AS column_type,
      col_description(c.oid, attnum) AS column_comment
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
    WHERE relkind <> 'i' AND nspname IN (NULL {% for schema in schemas %}, {{ tidemark_literal(schema) }}{% endfor %})
  {% endset %}
  {{ return(run_query(query)) }}
{% endmacro %}

{% macro tidemark__get_show_grant_sql(relation) %}
  SELECT grantee, privilege_type FROM information_schema.table_privileges WHERE grantee <> grantor
    AND table_schema = {{ tidemark_literal(relation.schema) }} AND table_name = {{ tidemark_literal(relation.identifier) }}
{% endmacro %}

{% macro tidemark__alter_relation_comment(relation, text) %}
  COMMENT ON {{ 'source' if relation.type == 'external' else relation.type | replace('_', ' ') }} {{ relation }}
    IS {{ tidemark_literal(text) }}
{% endmacro %}

{% macro tidemark__alter_column_comment(relation, columns) %}
  {% for column in adapter.get_columns_in_relation(relation) if column.name in columns %}
    COMMENT ON COLUMN {{ relation }}.{{ column.quoted }} IS {{ tidemark_literal(columns[column.name].description) }};
  {% endfor %}
{% endmacro %}

{% macro tidemark__current_timestamp() %}now(){% endmacro %}

{% macro tidemark__create_schema(relation) %}
  {% call statement('create_schema') %}CREATE SCHEMA IF NOT EXISTS {{ adapter.quote(relation.schema) }}{% endcall %}
{% endmacro %}

{% macro tidemark__drop_schema(relation) %}
  {% call statement('drop_schema') %}DROP SCHEMA IF EXISTS {{ adapter.quote(relation.schema) }} CASCADE{% endcall %}
{% endmacro %}
