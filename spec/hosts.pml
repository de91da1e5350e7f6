/* Sets of three hosts as bit masks, and macros that expand to one loop option for each argument. */
#define HOST_COUNT 3
#define ALL_HOSTS 7
#define BIT(host) (1 << (host))
#define CONTAINS(set, host) (((set) & BIT(host)) != 0)
#define IS_SUBSET(subset, set) (((subset) & ~(set)) == 0)
#define COUNT_HOSTS(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define IS_MAJORITY(subset, set) (2 * COUNT_HOSTS((subset) & (set)) > COUNT_HOSTS(set))
#define ADD_HOSTS(set, hosts) set = set | (hosts)
#define REMOVE_HOST(set, host) set = set & ~BIT(host)
#define SELECT_HOSTS(array, test) ((array[0] test) | ((array[1] test) << 1) | ((array[2] test) << 2))

#define FOR_EACH_HOST(action) :: action(0) :: action(1) :: action(2)
#define FOR_EACH_HOST_WITH(action, value) :: action(0, value) :: action(1, value) :: action(2, value)
#define FOR_EACH_PAIR(action) \
	:: action(0, 1) :: action(0, 2) :: action(1, 0) :: action(1, 2) :: action(2, 0) :: action(2, 1)

/* Asserts through the variable property, so that the verifier's output names the property that failed. */
#define CHECK(property, condition) property = (condition); assert(property)
