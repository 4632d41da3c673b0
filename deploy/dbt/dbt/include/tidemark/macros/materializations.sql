{% macro tidemark_materialize(kind, type) %}
  {% if invocation_args_dict.get('empty') or invocation_args_dict.get('sample') %}
    {{ exceptions.raise_compiler_error("--empty and --sample would replace live views, and lose their totals") }}
  {% endif %}
  {% set relation = this.incorporate(type=type) %}
  {{ run_hooks(pre_hooks, inside_transaction=False) }}
  {{ tidemark_hooks(pre_hooks) }}
  {% set outcome = adapter.deploy(relation, kind, sql, config, should_full_refresh()) %}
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
  {% set kept = adapter.kept_models_over(model.unique_id, graph.nodes) %}
  {% if kept %}
    {{ log(model.name ~ " gets no full refresh, since these have full_refresh: false: " ~ kept | join(", "), info=true) }}
  {% endif %}
  {{ return(not kept) }}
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
