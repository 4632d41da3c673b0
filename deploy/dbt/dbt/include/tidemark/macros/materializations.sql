{% macro tidemark_materialize(kind, type) %}
  {% if invocation_args_dict.get('empty') or invocation_args_dict.get('sample') %}
    {{ exceptions.raise_compiler_error("--empty and --sample would replace live views, and lose their totals") }}
  {% endif %}
  {% set relation = this.incorporate(type=type) %}
  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ tidemark_hooks(pre_hooks) }}
  {% set outcome = adapter.deploy(relation, kind, sql, config, tidemark_refresh() if should_full_refresh() else none) %}
  {% do store_raw_result('main', message=outcome, code=outcome, rows_affected=-1) %}
  {% if kind != 'SINK' %}
    {% do apply_grants(relation, config.get('grants'), should_revoke=True) %}
    {% do persist_docs(relation, model) %}
  {% endif %}
  {{ tidemark_hooks(post_hooks) }}
  {{ run_hooks(post_hooks, inside_transaction=False) }}
  {{ return({'relations': [relation]}) }}
{% endmacro %}

{# Seeds ask this too. A refresh takes all views over a relation along, so each of those can forbid it. #}
{% macro should_full_refresh() %}
  {% if not flags.FULL_REFRESH or config.get('full_refresh') is false %}{{ return(false) }}{% endif %}
  {% set kept = tidemark_refresh().kept_models(model.unique_id) %}
  {% if kept %}
    {{ log(model.name ~ " gets no full refresh, since these have full_refresh: false: " ~ kept | join(", "), info=true) }}
  {% endif %}
  {{ return(not kept) }}
{% endmacro %}

{% macro tidemark_refresh() %}
  {{ return(adapter.refresh_of(this, graph.nodes, selected_resources)) }}
{% endmacro %}

{# A seed is dropped, with all over it, only if it loses a column or changes one's type. #}
{% macro tidemark__reset_csv_table(model, full_refresh, old_relation, agate_table) %}
  {% if full_refresh %}
    {% set columns = [] %}
    {% for name in agate_table.column_names %}
      {% do columns.append((
        adapter.quote_seed_column(name | string, model.config.get('quote_columns')),
        model.config.get('column_types', {}).get(name) or adapter.convert_type(agate_table, loop.index0))) %}
    {% endfor %}
    {% set added = adapter.columns_to_add(old_relation, columns) %}
    {% if added is none %}
      {% do tidemark_refresh().drop('TABLE') %}
      {{ return(create_csv_table(model, agate_table)) }}
    {% endif %}
    {% for name, type in added %}
      {% call statement('add_column') %}ALTER TABLE {{ old_relation }} ADD COLUMN {{ name }} {{ type }}{% endcall %}
      {% do adapter.commit() %}
    {% endfor %}
  {% endif %}
  {{ return(dbt.default__reset_csv_table(model, false, old_relation, agate_table)) }}
{% endmacro %}

{# No query can follow DDL in its transaction, so hooks get one of their own. #}
{% macro tidemark_hooks(hooks) %}
  {% call statement('begin') %} SELECT {% endcall %}
  {{ run_hooks(hooks) }}
  {% do adapter.commit() %}
{% endmacro %}

{% materialization source, adapter='tidemark' %}
  {{ return(tidemark_materialize('SOURCE', 'external')) }}
{% endmaterialization %}

{% materialization materialized_view, adapter='tidemark' %}
  {{ return(tidemark_materialize('MATERIALIZED VIEW', 'materialized_view')) }}
{% endmaterialization %}

{% materialization view, adapter='tidemark' %}
  {{ return(tidemark_materialize('VIEW', 'view')) }}
{% endmaterialization %}

{% materialization table, adapter='tidemark' %}
  {{ return(tidemark_materialize('TABLE', 'table')) }}
{% endmaterialization %}

{% materialization sink, adapter='tidemark' %}
  {{ return(tidemark_materialize('SINK', 'external')) }}
{% endmaterialization %}

{% materialization incremental, adapter='tidemark' %}
  {{ exceptions.raise_compiler_error("Tidemark keeps a materialized_view up to date: use that in place of incremental") }}
{% endmaterialization %}

{% materialization snapshot, adapter='tidemark' %}
  {{ exceptions.raise_compiler_error("Tidemark does not support dbt's snapshots") }}
{% endmaterialization %}
