package io.tidemark.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.types.NodeMemory;
import io.tidemark.types.SqlException;
import org.junit.jupiter.api.Test;

class CapacityTest {
  @Test
  void onlyAdministratorsGetMoreOnceQueriesHoldTheRestOfTheHeap() {
    NodeMemory memory = new NodeMemory(96 << 20, true);
    Capacity capacity = new Capacity(memory.sessions(), 1);
    assertThat(memory.queries().tryReserve(32 << 20)).isTrue();
    capacity.newAccount().set(12 << 20);

    assertThatThrownBy(() -> capacity.newAccount().set(1)).isInstanceOf(SqlException.class);
    Capacity.Account ofAdministrator = capacity.forUser(() -> true).newAccount();
    ofAdministrator.set(3 << 20);
    assertThatThrownBy(() -> ofAdministrator.add(1)).isInstanceOf(SqlException.class);
    assertThat(memory.sessions().usedBytes()).isEqualTo(15 << 20);
  }
}
