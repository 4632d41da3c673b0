package io.tidemark.connectors.archive;

import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.registry.SchemaShelf;
import io.tidemark.plan.catalog.ArchiveOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An archive's copies of the registry's schemas. */
public final class ArchivedSchemas implements SchemaShelf {
  private static final String FOLDER = "_schemas";
  private static final String NOTE = ".json";

  private final ArchiveStore store;

  public ArchivedSchemas(ArchiveOptions options, SourceType.Surroundings node) {
    store = ArchiveStore.of(options, node);
  }

  @Override
  public @Nullable Copy find(String name) {
    return store.findNote(noteOf(name), Copy.class);
  }

  @Override
  public List<String> names() {
    return store.objects().list(FOLDER, "", Integer.MAX_VALUE).stream()
        .filter(name -> name.endsWith(NOTE))
        .map(name -> name.substring(0, name.length() - NOTE.length()))
        .toList();
  }

  @Override
  public void keep(String name, Copy copy) {
    var _ = store.createNote(noteOf(name), copy);
  }

  private static String noteOf(String name) {
    return FOLDER + "/" + name + NOTE;
  }
}
