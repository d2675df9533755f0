/*
** The optimizations that a statement enables with the comment `tenure:optimize MASK`, as `optimize/switches.rs` in the
** translator writes it. Without that comment, and in a trigger, the planner is that of cluster version 6.
*/
#define OPTIMIZATION_COMMENT "/*tenure:optimize "

#define OPTIMIZE_HASHED_GROUPS      0x0001
#define OPTIMIZE_LOOKUP_COSTS       0x0002
#define OPTIMIZE_LIMITED_PLANS      0x0004
#define OPTIMIZE_EXPRESSION_KEYS    0x0008
#define OPTIMIZE_CORRELATED_INDEXES 0x0010
#define OPTIMIZE_RIGHT_JOIN_INDEXES 0x0020
#define OPTIMIZE_STABLE_CONSTANTS   0x8000
#define OPTIMIZE_COLLATED_DISJUNCTIONS 0x20000
/* Tests use these to reach the plans that their small tables would not get. */
#define FORCE_SMALL_GROUP_TABLE     0x0040
#define FORCE_SECOND_FORMS          0x0080

#define isOptimized(pParse, mask) (((pParse)->mOptimization & (mask))!=0)

#define CHOICE_FUNCTION_NAME "tenure_choose"
typedef struct PlanEstimate PlanEstimate;
#define INLINEFUNC_tenure_choose 92
