/*
 * An empty host has hosts 0 to 2 in its Peers. One of them runs on a retired volume and leads a group. Each other one is
 * empty or belongs to the current cluster, of which at least one host remains. Any of them may be down. Property:
 *   no_capture  the empty host does not join the retired cluster.
 */
#include "hosts.pml"

#define RETIRED_HOSTS BIT(0)
#define COUNT(hosts) (((hosts) & 1) + ((hosts) >> 1 & 1) + ((hosts) >> 2 & 1))
#define SILENT_HOSTS (ALL_HOSTS & ~running_hosts)

/* lost_hosts are those that the retired catalog has declared lost. It serves only if it was rebuilt without them. */
byte running_hosts, current_hosts, lost_hosts;
bool is_catalog_serving;
bool no_capture = true;

#if defined(NO_MAJORITY)
#define HAS_MAJORITY true
#elif defined(NO_DATA_CHECK)
#define HAS_MAJORITY (2 * COUNT(running_hosts) > HOST_COUNT)
#else
#define HAS_MAJORITY (2 * COUNT(running_hosts & RETIRED_HOSTS) > HOST_COUNT || !SILENT_HOSTS)
#endif

#ifdef NO_LOSS_CHECK
#define IS_CATALOG_TRUSTED is_catalog_serving
#else
#define IS_CATALOG_TRUSTED (is_catalog_serving && (!(lost_hosts & SILENT_HOSTS) || \
	(COUNT(running_hosts) >= 2 && COUNT(running_hosts) >= COUNT(lost_hosts & SILENT_HOSTS))))
#endif

inline toggle_host(host) {
	d_step { printf("host %d starts or stops\n", host); running_hosts = running_hosts ^ BIT(host) }
}

init {
	if
	:: current_hosts = BIT(1) | BIT(2)
	:: current_hosts = BIT(1)
	:: current_hosts = BIT(1) | BIT(2); lost_hosts = ALL_HOSTS & ~RETIRED_HOSTS; is_catalog_serving = true
#ifdef FEW_CURRENT_PEERS
	:: current_hosts = BIT(1); lost_hosts = ALL_HOSTS & ~RETIRED_HOSTS; is_catalog_serving = true
#endif
#ifdef UNDECLARED_LOSS
	:: current_hosts = BIT(1) | BIT(2); is_catalog_serving = true
#endif
	fi;
end:
	do
	FOR_EACH_HOST(toggle_host)
	:: d_step {
		(running_hosts & RETIRED_HOSTS) && !(running_hosts & current_hosts) && (HAS_MAJORITY || IS_CATALOG_TRUSTED) ->
		printf("the empty host joins the retired cluster\n");
		CHECK(no_capture, false)
	}
	od
}
