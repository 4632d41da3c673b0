# B33: a long user name could not log in, and a password gave an internal error

**Found by** a tester, as two leads.

**How it showed.** `CREATE USER` took a name of 70 bytes, and a login with that name was told that there is no such user. The password U+00AD
gave `XX000`.

**Cause.** Statements cut names to 63 bytes, and the login did not. SASLprep drops the soft hyphen, and the library throws if nothing is left.

**Fix.** The login cuts the name, as PostgreSQL does. A password of which SASLprep leaves nothing gets `22023`. PostgreSQL takes it as it is, but
pgjdbc, which uses the same library, could never log in with it.

**Test.** `UsersTest`.

**Other passwords.** The hashes of 43 passwords were compared with libpq's, with spaces, ligatures, emoji, control characters and right-to-left text among them.
Six were of the kind above. Seven differ, because libpq maps U+200B to a space, and looks for forbidden characters before it normalises and not
after. One hash cannot suit both libpq and pgjdbc for those. It stays pgjdbc's, and the manual says how to store the other.
