# A paused old proxy made the upgraded one exit

The guide stated it as a limit. After the old proxy had ended, no process served that address.

**Cause.** The new proxy tried the address for only 30 s.

**Fix.** It tries until it is stopped, and after 10 s logs each attempt.

**Cost.** A proxy whose address an unrelated process keeps waits with that warning, and no longer exits.

**Test.** `TestNewProxyOutwaitsAPausedOne`.
