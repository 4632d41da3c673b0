# Where the manual of 0.4.0 contradicted itself

A review listed 24 places. Where one page promised more, the product was to keep that promise, unless both were within the project's requirements.

| Subject | Outcome |
| --- | --- |
| Pins against `55000` (two places) | The product: [B34](bugs/B34-pin-never-reads-a-view.md) |
| The check after `40003` | The product: [R1](bugs/R1-check-after-40003.md) |
| Refusals in a rolling upgrade | The product: [R41](bugs/R41-moving-clients-taken-for-a-spike.md) |
| With groups, staleness needed 3 s for an incident | The product: it needs 2 s everywhere (`IncidentsAndCostsTest`) |
| Conditions that hid wrong answers, silent losses and Debezium's repeats (three places) | Partly the product. The rest are known issues, which the README names. |
| Two clusters that mix, and `DROP` on a full disk | The promises stand. L21 and H26 are bugs. |
| A critical view during a large write, and a view at its quota | Words. The first is also B34. |
| Backups and restores during a large write (two places) | Words: only a single copy waits, and a write with DDL is taken back whole |
| A sink's net differences, and an epoch in several transactions | Words, since both pages described the same records |
| Upgrades without a stop, paths in statements, a session's four pins, `read_epoch`, `72000`, the senses of `55000` and of "behind", and the checker's coverage | Words |
