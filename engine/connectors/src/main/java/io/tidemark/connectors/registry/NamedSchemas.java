package io.tidemark.connectors.registry;

import io.tidemark.runtime.ObjectStoreFailure;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Notes which schemas some records name, and copies those to a shelf. One thread uses it at a time.
 */
public final class NamedSchemas {
  private final SchemaRegistry registry;
  private final String format;
  private final SchemaShelf shelf;
  private final Set<Framed.SchemaId> noted = new HashSet<>();
  private final Set<Framed.SchemaId> shelved = new HashSet<>();

  /** The subjects of those, until their versions have been copied too. */
  private final Set<String> subjects = new HashSet<>();

  public NamedSchemas(SchemaRegistry registry, String format, SchemaShelf shelf) {
    this.registry = registry;
    this.format = format;
    this.shelf = shelf;
  }

  public void note(@Nullable Framed part) {
    if (part != null && part.id != null && !shelved.contains(part.id)) {
      noted.add(part.id);
    }
  }

  /** Blocks. It passes over the schemas that the registry says it lacks. */
  public void copyNoted() {
    for (Framed.SchemaId id : noted) {
      try {
        SchemaShelf.Copy copy = shelf.find(id.toName());
        if (copy == null) {
          SchemaSearch.Texts texts = registry.schema(id, format);
          copy = new SchemaShelf.Copy(texts.format(), texts.inOrder(), texts.subject());
          shelf.keep(id.toName(), copy);
        }
        subjects.add(copy.subject());
        shelved.add(id);
      } catch (SchemaSearch.NotFound _) {
        // The source has rejected those records, or a replay will wait for the schema and say so.
      } catch (CompletionException | IllegalStateException e) {
        throw new ObjectStoreFailure(registry.trouble(e), true);
      }
    }
    noted.clear();
    subjects.removeIf(this::copyVersions);
  }

  /** Returns false if the registry fails. Records do not wait for that, as their readers do not. */
  private boolean copyVersions(String subject) {
    SubjectVersions versions = new SubjectVersions(registry, subject, format);
    try {
      var _ = versions.given();
    } catch (CompletionException | IllegalStateException | JacksonException _) {
      return false;
    }
    new KeptSchemas(shelf).keepVersions(subject, format, versions.byNumber());
    return true;
  }
}
