package io.tidemark.runtime.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.types.Since;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Leaves a field with {@link Since} out of CBOR while it is null, so that earlier builds can read
 * the rest.
 */
final class OmitUnsetAdditions extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated member) {
    JsonInclude.Value usual = super.findPropertyInclusion(config, member);
    return member instanceof AnnotatedMember && member.hasAnnotation(Since.class)
        ? usual.withValueInclusion(JsonInclude.Include.NON_NULL)
        : usual;
  }
}
