/*
 * Host 0 was a member of the catalog. It starts empty, knows no other host, and is told to initialize the cluster,
 * while the catalog runs. Time is counted in half election timeouts. Property:
 *   one_lineage  host 0 begins no second catalog.
 */
#include "hosts.pml"

#define CONTACT_INTERVAL 1
/* A dial that began while the machine was off may take this long to be repeated. */
#define MAX_DIAL_DELAY 2
#ifdef NO_INIT_WAIT
#define INIT_WAIT 0
#else
#define INIT_WAIT 4
#endif

byte uptime;
bool is_contacted;
bool one_lineage = true;

#if defined(NO_FORMER_MEMBER_CONTACT) || defined(CUT_OFF)
#define IS_REACHED false
#else
#define IS_REACHED true
#endif

init {
end:
	do
	:: d_step { IS_REACHED -> printf("the catalog contacts host 0\n"); is_contacted = true }
	:: d_step {
		uptime < INIT_WAIT && (is_contacted || !IS_REACHED || uptime < CONTACT_INTERVAL + MAX_DIAL_DELAY) ->
		printf("time passes\n");
		uptime++
	}
	:: d_step { uptime >= INIT_WAIT && !is_contacted -> printf("host 0 begins a catalog\n"); CHECK(one_lineage, false) }
	od
}
