package io.tidemark.sql.bind.statement;

import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.CatalogSchema;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.postgres.ClassEntry;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.ReadingOption;
import io.tidemark.plan.upstream.SlotOptions;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.TargetNames;
import io.tidemark.sql.grammar.SqlParser.AcceptAllStateContext;
import io.tidemark.sql.grammar.SqlParser.AcceptStateContext;
import io.tidemark.sql.grammar.SqlParser.AddColumnsContext;
import io.tidemark.sql.grammar.SqlParser.AddKeyContext;
import io.tidemark.sql.grammar.SqlParser.AlterBackupContext;
import io.tidemark.sql.grammar.SqlParser.AlterSinkContext;
import io.tidemark.sql.grammar.SqlParser.AlterSourceContext;
import io.tidemark.sql.grammar.SqlParser.AlterViewContext;
import io.tidemark.sql.grammar.SqlParser.ChangeAccessContext;
import io.tidemark.sql.grammar.SqlParser.CreateBackupContext;
import io.tidemark.sql.grammar.SqlParser.CreateBareSourceContext;
import io.tidemark.sql.grammar.SqlParser.CreateFunctionContext;
import io.tidemark.sql.grammar.SqlParser.CreateIndexContext;
import io.tidemark.sql.grammar.SqlParser.CreatePlainViewContext;
import io.tidemark.sql.grammar.SqlParser.CreateSinkContext;
import io.tidemark.sql.grammar.SqlParser.CreateSourceContext;
import io.tidemark.sql.grammar.SqlParser.CreateSourceTableContext;
import io.tidemark.sql.grammar.SqlParser.CreateTableContext;
import io.tidemark.sql.grammar.SqlParser.CreateViewContext;
import io.tidemark.sql.grammar.SqlParser.DefinitionContext;
import io.tidemark.sql.grammar.SqlParser.DropBackupContext;
import io.tidemark.sql.grammar.SqlParser.DropContext;
import io.tidemark.sql.grammar.SqlParser.DropFunctionsContext;
import io.tidemark.sql.grammar.SqlParser.FinalizeUpgradeContext;
import io.tidemark.sql.grammar.SqlParser.QualifiedNameContext;
import io.tidemark.sql.grammar.SqlParser.ReconnectSourceContext;
import io.tidemark.sql.grammar.SqlParser.RenameContext;
import io.tidemark.sql.grammar.SqlParser.ResetTimeContext;
import io.tidemark.sql.grammar.SqlParser.ResumeArchiveContext;
import io.tidemark.sql.grammar.SqlParser.ResumeViewContext;
import io.tidemark.sql.grammar.SqlParser.WidenColumnsContext;
import io.tidemark.sql.grammar.SqlParser.WithOptionsContext;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Binds CREATE, DROP and ALTER. Whether a name is free or exists is for a coordinator to say. */
final class DefinitionBinder {
  static final RelationId UNASSIGNED = new RelationId(0);

  /** Those that say how to reach a source's events, and not which they are or what they mean. */
  private static final Pattern CONNECTION_OPTION =
      Pattern.compile(
          "brokers|host|port|user|password|security_protocol|(sasl|ssl)_.*|registry.*|unknown_schema|on_truncate|decimal_handling_mode"
              + "|on_error|on_default_value|on_null_array|binary_handling_mode|timestamp_unit"
              + "|aliases|former_binary_handling_modes|former_timestamp_units|idle_after"
              + "|key_order|missing_(offsets|fields)|json_strings|former_json_strings|on_flattened|archive(_.*)?"
              + "|endpoint|region|access_key_id|secret_access_key|session_token|(skip|expired|distinct)_files|finished");

  private DefinitionBinder() {}

  static Statement bind(DefinitionContext definition, String script, Binding binding) {
    Statement bound = definition(definition, script, binding);
    if (bound instanceof Statement.Create create) {
      refuseCatalogName(create.relation().qualifiedName(), binding.catalog());
    } else if (bound instanceof Statement.Rename rename) {
      refuseCatalogName(rename.target(), binding.catalog());
    }
    return bound;
  }

  /** Tools name the catalog's tables without their schema, and would read the user's instead. */
  static void refuseCatalogName(QualifiedName name, Catalog catalog) {
    if (CatalogSchema.find(QualifiedName.inPublic(name.name())).isPresent()
        && catalog.find(name).isEmpty()) {
      throw Errors.of(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: \"%s\" would hide a table of pg_catalog",
          name);
    }
  }

  private static Statement definition(
      DefinitionContext definition, String script, Binding binding) {
    return switch (definition) {
      case CreateSourceContext create ->
          new Statement.Create(
              WatermarkBinder.bind(source(create, binding), create.tableElements(), binding),
              create.ifNotExists() != null,
              false);
      case CreateBareSourceContext create -> SourceTableBinder.bind(create, binding);
      case CreateSourceTableContext create -> SourceTableBinder.bind(create, binding);
      case CreateTableContext create ->
          new Statement.Create(table(create, binding), create.ifNotExists() != null, false);
      case CreateViewContext create -> {
        if (create.ifNotExists() != null && create.replace != null) {
          throw Errors.syntax("OR REPLACE and IF NOT EXISTS cannot be used together");
        }
        Relation.Derived view = ViewBinder.bind(create, script, binding);
        yield create.replace != null
            ? replacing(create, binding, view)
            : new Statement.Create(view, create.ifNotExists() != null, false);
      }
      case CreateFunctionContext create -> {
        Relation.Derived function = ViewBinder.bind(create, script, binding);
        yield create.replace == null
            ? new Statement.Create(function, false, false)
            : replacing(create, binding, function);
      }
      case DropFunctionsContext drop -> FunctionBinder.drop(drop, binding);
      case CreatePlainViewContext create -> {
        Relation.Derived view = ViewBinder.bind(create, script, binding);
        yield create.replace != null
            ? replacing(create, binding, view)
            : new Statement.Create(view, false, false);
      }
      case CreateIndexContext create ->
          new Statement.Create(
              ViewBinder.bind(create, script, binding), create.ifNotExists() != null, false);
      case CreateSinkContext create -> SinkBinder.bind(create, binding);
      case AlterSinkContext alter -> SinkBinder.bind(alter, binding);
      case CreateBackupContext create -> BackupBinder.bind(create);
      case AlterBackupContext alter -> BackupBinder.bind(alter);
      case DropBackupContext drop -> BackupBinder.bind(drop);
      case DropContext drop -> drop(drop, binding);
      case RenameContext rename -> {
        QualifiedName name = existingName(rename.qualifiedName(), binding);
        QualifiedName target = name.sibling(rename.name().getText());
        yield new Statement.Rename(
            kindOf(rename.kind),
            name,
            rename.exists != null,
            (name.isInSystemSchema() ? target : TargetNames.outsideSystemSchemas(target)).name());
      }
      case AddColumnsContext alter -> AlterBinder.bind(alter, kindOf(alter.kind), binding);
      case AddKeyContext alter -> AlterBinder.bind(alter, binding);
      case WidenColumnsContext alter -> WideningBinder.bind(alter, binding);
      case AlterSourceContext alter -> pauseOrResume(alter, binding);
      case ResumeArchiveContext resume -> resumeArchive(resume, binding);
      case ReconnectSourceContext alter -> reconnect(alter, binding);
      case ResumeViewContext resume ->
          Replacements.resume(binding.names().toChange(resume.qualifiedName()), binding.catalog());
      case AlterViewContext alter -> ViewBinder.alter(alter, binding);
      case AcceptStateContext accept ->
          new Statement.AcceptState(
              kindOf(accept.kind), existingName(accept.qualifiedName(), binding));
      case AcceptAllStateContext _ -> new Statement.AcceptAllState();
      case FinalizeUpgradeContext _ -> new Statement.FinalizeUpgrade();
      case ResetTimeContext _ -> new Statement.ResetTime(new TreeMap<>());
      case ChangeAccessContext change -> new AccessBinder(binding).bind(change.accessChange());
      default -> throw Errors.unknownRule(definition);
    };
  }

  /** The new version belongs to the owner of the old one, whoever writes it. */
  private static Statement replacing(
      DefinitionContext create, Binding binding, Relation.Derived version) {
    Optional<Relation> old = binding.catalog().find(version.qualifiedName());
    old.ifPresent(binding.authorizer()::requireOwner);
    return Replacements.of(
        (Relation.Derived) version.under(old.orElse(version).header()),
        create.getRuleContext(WithOptionsContext.class, 0),
        binding.catalog());
  }

  private static Relation.Source source(CreateSourceContext create, Binding binding) {
    TableElements elements = new TableElements(create.tableElements(), binding);
    elements.fitToSource();
    Map<String, String> options = new LinkedHashMap<>(Options.of(create.withOptions()));
    ArchiveOptions.checkGiven(options);
    if ("kafka".equals(options.get("connector"))) {
      // A stored source that lacks this option reads keys and envelopes as version 1 did.
      options.putIfAbsent(DecodingVersion.OPTION, DecodingVersion.NEWEST.number());
    }
    return new Relation.Source(
            UNASSIGNED,
            binding.headerFor(binding.names().toCreate(create.qualifiedName())),
            elements.columns(),
            elements.primaryKey(),
            options,
            false)
        .widened(elements.columns(), elements.defaults());
  }

  private static Statement pauseOrResume(AlterSourceContext alter, Binding binding) {
    QualifiedName name = binding.names().toChange(alter.qualifiedName());
    if (alter.withOptions() == null) {
      return new Statement.PauseSource(name, alter.pause != null);
    }
    Map<String, String> options = Options.of(alter.withOptions());
    String reject = options.get("reject");
    if (reject != null && options.size() == 1) {
      return new Statement.PauseSource(name, false, false, EventOffset.parse(reject), null, null);
    } else if (options.equals(Map.of(ViewOptions.HISTORY, ViewOptions.AVAILABLE))) {
      return new Statement.PauseSource(name, false, true, null, null, null);
    } else if (options.equals(Map.of("mirror", "same_offsets"))) {
      return new Statement.PauseSource(name, false).following("");
    } else if (options.equals(
        Map.of("mirror", "same_offsets", ViewOptions.HISTORY, ViewOptions.AVAILABLE))) {
      return new Statement.PauseSource(name, false, true, null, "", null);
    } else if (options.equals(Map.of("snapshot", "again"))) {
      return new Statement.PauseSource(name, false, false, null, null, SlotOptions.newOwner());
    }
    throw Errors.of(
        SqlState.INVALID_PARAMETER_VALUE,
        "the only option of RESUME is history = 'available', reject = 'PARTITION:OFFSET', mirror = 'same_offsets' or snapshot = 'again'");
  }

  private static Statement resumeArchive(ResumeArchiveContext resume, Binding binding) {
    Catalog catalog = binding.catalog();
    Relation.Source source = existingSource(resume.qualifiedName(), binding);
    ArchiveOptions archive = ArchiveOptions.of(source);
    if (archive == null) {
      throw Errors.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "source \"%s\" has no archive", source.name());
    }
    return new Statement.ReconnectSource(source.withOptions(archive.resumed(catalog)), source);
  }

  static Relation.Source existingSource(QualifiedNameContext written, Binding binding) {
    Catalog catalog = binding.catalog();
    QualifiedName name = binding.names().toChange(written);
    Relation found =
        catalog
            .find(name)
            .orElseThrow(
                () -> Errors.of(SqlState.UNDEFINED_TABLE, "source \"%s\" does not exist", name));
    binding.authorizer().requireOwner(found);
    ObjectKind.SOURCE.require(found);
    return (Relation.Source) found;
  }

  private static Statement reconnect(ReconnectSourceContext alter, Binding binding) {
    Catalog catalog = binding.catalog();
    Relation.Source source = existingSource(alter.qualifiedName(), binding);
    Map<String, String> options = new LinkedHashMap<>(source.options());
    Map<String, String> given = Options.of(alter.option());
    ArchiveOptions.checkGiven(given);
    given.forEach((option, value) -> {
      if (!CONNECTION_OPTION.matcher(option).matches()) {
        throw SqlException.unsupported("changing the option " + option + " of a source");
      }
      options.compute(option, (_, _) -> value.isEmpty() ? null : value);
    });
    for (ReadingOption reading : ReadingOption.values()) {
      String before = reading.valueIn(source.options());
      String after = reading.valueIn(options);
      // With no view and no stored rows, nothing can disagree with a first value.
      if (reading.confirmsUnset(after, source.options())
          || (reading.stopsIn(source.options())
              && source.primaryKey().isEmpty()
              && catalog.inputs().readersOf(source.id()).isEmpty())) {
        continue;
      }
      List<Column> key = source.primaryKey().stream().map(source.columns()::get).toList();
      if (reading.isFixedBy(key, source.options())
          && !reading.mayConfirmKeys(after, source.options())
          && key.stream().anyMatch(column -> reading.differFor(column, before, after))) {
        // New records would no longer find the stored rows.
        throw SqlException.unsupported(
            "changing the option %s of a source whose primary key is read by it"
                .formatted(reading.option()));
      }
      if (!before.equals(after) && !given.containsKey(reading.formerOption())) {
        options.put(reading.formerOption(), reading.retired(source.options()));
      }
    }
    return new Statement.ReconnectSource(
        source.withOptions(ArchiveOptions.afterChange(source.options(), given, options)), source);
  }

  private static Relation table(CreateTableContext create, Binding binding) {
    refuseOptions(create.withOptions(), "table");
    if (!WatermarkBinder.clausesIn(create.tableElements()).isEmpty()) {
      throw SqlException.unsupported("a watermark in a table");
    }
    TableElements elements = new TableElements(create.tableElements(), binding);
    QualifiedName name = binding.names().toCreate(create.qualifiedName());
    String keyName = elements.keyName();
    if (keyName == null && !elements.primaryKey().isEmpty()) {
      keyName = freeKeyName(name, binding.catalog());
    }
    return new Relation.Table(
        UNASSIGNED,
        binding.headerFor(name),
        elements.columns(),
        elements.primaryKey(),
        elements.notNull(),
        false,
        elements.defaults(),
        keyName);
  }

  /** The usual name may belong to the key of a table that has been renamed. */
  private static String freeKeyName(QualifiedName qualified, Catalog catalog) {
    String table = qualified.name();
    Set<String> taken =
        ClassEntry.allOf(catalog).stream()
            .filter(entry -> entry.schema().equals(qualified.schema()))
            .map(ClassEntry::name)
            .collect(Collectors.toSet());
    String name = Relation.keyNameOf(table);
    for (int number = 1; taken.contains(name); number++) {
      name = Relation.keyNameOf(table) + number;
    }
    return name;
  }

  static void refuseOptions(@Nullable WithOptionsContext with, String kind) {
    Set<String> names = Options.of(with).keySet();
    if (!names.isEmpty()) {
      throw SqlException.unsupported("the " + kind + " option " + String.join(", ", names));
    }
  }

  static ObjectKind kindOf(Token keyword) {
    return switch (keyword.getText()) {
      case "source" -> ObjectKind.SOURCE;
      case "table" -> ObjectKind.TABLE;
      case "view" -> ObjectKind.VIEW;
      case "sink" -> ObjectKind.SINK;
      case "index" -> ObjectKind.INDEX;
      default -> ObjectKind.MATERIALIZED_VIEW;
    };
  }

  private static Statement drop(DropContext drop, Binding binding) {
    List<QualifiedName> names =
        drop.qualifiedName().stream().map(name -> existingName(name, binding)).distinct().toList();
    return new Statement.Drop(kindOf(drop.kind), names, drop.exists != null, drop.cascade != null);
  }

  /** Returns the name of a relation to drop or rename. Earlier releases let some have any name. */
  static QualifiedName existingName(QualifiedNameContext written, Binding binding) {
    Catalog catalog = binding.catalog();
    QualifiedName name = binding.names().existing(written);
    if (catalog
        .find(name)
        .filter(found -> found.id().value() >= Catalog.FIRST_USER_ID)
        .isPresent()) {
      return name;
    }
    if (ClassEntry.allOf(catalog).stream()
        .anyMatch(entry ->
            entry.isPrimaryKey() && new QualifiedName(entry.schema(), entry.name()).equals(name))) {
      throw Errors.of(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop or rename index \"%s\", because it is a primary key",
          name);
    }
    return written.label().isEmpty() && name.isInSystemSchema()
        ? name
        : TargetNames.outsideSystemSchemas(name);
  }
}
