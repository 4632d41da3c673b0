package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ConfirmTest {
  @Test
  void aRequestHoldsNoViewOfTheGatewaysMap() {
    TreeMap<Long, Long> ids = new TreeMap<>(Map.of(1L, 11L, 2L, 12L));

    ToCoordinator.Confirm request = new ToCoordinator.Confirm(1, null, ids.tailMap(2L));
    ids.put(3L, 13L);

    assertThat(request.ancestry()).isEqualTo(Map.of(2L, 12L));
  }
}
