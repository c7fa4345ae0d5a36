# Two small faults of a store's stop, still open

**Found by** a model that tested the fixes for several groups. Neither loses a request, and neither has a test or an attempted fix yet.

**SIGTERM for every node waits for the stop timeout** if there is one store node and a stream is open. That node now waits while another group computes,
so that its own stop ends no stream, and does not learn that the other group is stopping too. Before that change, all nodes stopped in about 3 s,
but the stop of the store node alone ended every stream, which was worse.

**`/health` gives 503 for some milliseconds after a handover of the store.** By reading, the list of groups is empty until the first one's
session is ready, while submissions are held and succeed.
