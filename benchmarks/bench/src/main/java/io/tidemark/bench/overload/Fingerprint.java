package io.tidemark.bench.overload;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.zip.CRC32C;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Stands for all rows of a table, in any order. */
record Fingerprint(long rows, long checksums) {
  /** Waits, if it likes, before the reader takes the row with this number. */
  interface Pace {
    void before(long row) throws InterruptedException;
  }

  static CopyOut startCopy(Connection connection, String table) throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (SELECT * FROM " + table + ") TO STDOUT");
  }

  static Fingerprint of(Connection connection, String table)
      throws SQLException, InterruptedException {
    return of(startCopy(connection, table), _ -> {});
  }

  static Fingerprint of(CopyOut copy, Pace pace) throws SQLException, InterruptedException {
    long rows = 0;
    long checksums = 0;
    CRC32C checksum = new CRC32C();
    for (byte[] line; (line = copy.readFromCopy()) != null; ) {
      checksum.reset();
      checksum.update(line);
      checksums += checksum.getValue();
      pace.before(++rows);
    }
    return new Fingerprint(rows, checksums);
  }
}
