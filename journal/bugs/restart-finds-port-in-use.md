# An immediate restart after SIGKILL finds its API port in use

**Found by** a model that restarted a node while it compiled schemas on busy cores.

**Symptom.** The new process exited with "Address already in use".

**Cause.** By reading, a grammar compiler of the killed process holds a copy of the listener between `fork` and `exec`.

**Fix.** A node retries the API address for 3 s. It opens its other listeners and locks its data directory afterwards.

**Test.** `node_starts_once_a_copy_of_the_previous_api_listener_is_closed`.

**Cost.** A real conflict of ports is reported 3 s later.
