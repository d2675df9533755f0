//! Keeps one call of SQLite from stalling the thread that databases share.
//!
//! A quadratic search gets an index or a bound. A loop that is long by nature calls `recordWork`, which
//! yields and returns `SQLITE_INTERRUPT` for an interrupted task. Its unit is that of scanning one byte.
//! `recordUninterruptibleWork` only yields.
//! `tests/isolation/stalls.rs` has the statements that need these.

/// Has the format of [`super::patches::PATCHES`].
pub const PATCHES: &[(&str, &str)] = &[
    (
        "#define SQLITE_AMALGAMATION 1",
        "$0\n#define recordWork tenure_record_work\n\
         #define recordUninterruptibleWork tenure_record_uninterruptible_work\n\
         int recordWork(unsigned long long cost); void recordUninterruptibleWork(unsigned long long cost);",
    ),
    // Code generation checks for progress, as parsing does. Its searches of earlier expressions yield.
    (
        "expr_code_doover:\n",
        "sqlite3ProgressCheck(pParse); if( pParse->rc==SQLITE_INTERRUPT ) return target; $0",
    ),
    ("u32 combinedFlags;", "$0 recordUninterruptibleWork(16);"),
    (
        "if( pExpr->y.pWin==pWin ){",
        "recordUninterruptibleWork(16); if( pParse->nErr || pExpr->y.pWin==pWin ){",
    ),
    // The searches of window calls, aggregates and `WHERE` terms end once the compilation has failed.
    (
        "static int selectWindowRewriteExprCb(Walker *pWalker, Expr *pExpr){",
        "$0 sqlite3ProgressCheck(pWalker->pParse);",
    ),
    (
        "for(i=0; i<p->pSub->nExpr; i++){",
        "for(i=0; pParse->nErr==0 && i<p->pSub->nExpr; i++){",
    ),
    (
        "pArgs = pWin->pOwner->x.pList;",
        "if( pParse->nErr ) break; $0",
    ),
    (
        "if( NEVER(pItem->pFExpr==pExpr) ) break;",
        "$0 sqlite3ProgressCheck(pParse); if( pParse->nErr ) break;",
    ),
    (
        "assert( (pTerm->eOperator & (WO_OR|WO_AND))==0 || pTerm->leftCursor<0 );",
        "$0 if( k%64==63 ) recordUninterruptibleWork(1024);",
    ),
    ("if( pNew->u.btree.nEq>3 ){", "{"),
    // The passes over a parse tree yield, and so does freeing it during a compilation or a statement.
    (
        "rc = pWalker->xExprCallback(pWalker, pExpr);",
        "recordUninterruptibleWork(64); $0",
    ),
    (
        "exprDeleteRestart:\n",
        "$0 if( db->pParse || db->nVdbeExec ) recordUninterruptibleWork(64);",
    ),
    // Each subquery has a cursor, and opening one or writing visits all others. Closing one cannot yield,
    // so it has a link to its predecessor.
    (
        "if( pX->pgnoRoot==iTable ){",
        "recordUninterruptibleWork(16); $0",
    ),
    (
        "if( p!=pExcept && (0==iRoot || p->pgnoRoot==iRoot) ){",
        "if( pExcept ) recordUninterruptibleWork(16); $0",
    ),
    ("BtCursor *pNext;          /*", "BtCursor *previous; $0"),
    (
        "pCur->pNext = pBt->pCursor;",
        "$0 if( pCur->pNext ) pCur->pNext->previous = pCur;",
    ),
    (
        "BtCursor *pPrev = pBt->pCursor;",
        "BtCursor *pPrev = pCur->previous; if( pCur->pNext ) pCur->pNext->previous = pPrev;",
    ),
    // Only the latest constants are searched for one whose register can be shared.
    (
        "for(pItem=p->a, i=p->nExpr; i>0; pItem++, i--){\n      if( pItem->fg.reusable",
        "for(i=MIN(p->nExpr, 100), pItem=p->a+p->nExpr-i; i>0; pItem++, i--){ if( pItem->fg.reusable",
    ),
    // `ALTER TABLE` finds the token of a parse tree's node in a hash table. `pRename` keeps the tokens
    // that have no node, or all of them if there was no memory for the table.
    (
        "RenameToken *pRename;     /*",
        "RenameToken **tokenBuckets; u32 tokenBucketCount; $0",
    ),
    (
        "struct RenameCtx {",
        "static RenameToken **findTokenBucket(Parse *parse, const void *node){ \
           u32 hash = ((u64)(uptr)node * 0x9e3779b97f4a7c15ULL) >> 32; \
           if( node==0 || parse->tokenBuckets==0 ) return &parse->pRename; \
           return &parse->tokenBuckets[hash % parse->tokenBucketCount]; \
         }\n$0",
    ),
    (
        "p->eParseMode = PARSE_MODE_RENAME;",
        "$0 p->tokenBucketCount = sqlite3Strlen30(zSql)/8 + 1; \
         p->tokenBuckets = sqlite3DbMallocZero(db, p->tokenBucketCount*sizeof(RenameToken*));",
    ),
    (
        "pNew->pNext = pParse->pRename;\n      pParse->pRename = pNew;",
        "RenameToken **bucket = findTokenBucket(pParse, pPtr); pNew->pNext = *bucket; *bucket = pNew;",
    ),
    (
        "for(p=pParse->pRename; p; p=p->pNext){\n    if( p->p==pFrom ){",
        "for(RenameToken **link=findTokenBucket(pParse, pFrom); pFrom && (p = *link)!=0; link=&p->pNext){ \
           if( p->p==pFrom ){ \
             RenameToken **bucket = findTokenBucket(pParse, pTo); \
             *link = p->pNext; p->pNext = *bucket; *bucket = p;",
    ),
    (
        "for(pp=&pParse->pRename;",
        "for(pp=findTokenBucket(pParse, pPtr);",
    ),
    (
        "renameTokenFree(db, pParse->pRename);",
        "$0 for(u32 i=0; pParse->tokenBuckets && i<pParse->tokenBucketCount; i++){ \
           renameTokenFree(db, pParse->tokenBuckets[i]); \
           recordUninterruptibleWork(64); \
         } \
         sqlite3DbFree(db, pParse->tokenBuckets);",
    ),
    // It sorts the tokens to replace once, last first, and builds the new text from the end of its buffer.
    (
        "static int renameEditSql(",
        "static RenameToken *takeSortedTokens(RenameToken **source, int count){ \
           RenameToken *head = *source, **tail = &head, *left, *right; \
           if( count==1 ){ *source = head->pNext; head->pNext = 0; return head; } \
           left = takeSortedTokens(source, count/2); \
           right = takeSortedTokens(source, count - count/2); \
           while( left && right ){ \
             RenameToken **next = left->t.z>right->t.z ? &left : &right; \
             *tail = *next; tail = &(*tail)->pNext; *next = *tail; \
             recordUninterruptibleWork(32); \
           } \
           *tail = left ? left : right; \
           return head; \
         }\n$0",
    ),
    (
        "while( pRename->pList ){",
        "i64 end = zNew ? nSql + pRename->nList*nQuot : 2*nSql, tailStart = end; \
         if( pRename->pList ) pRename->pList = takeSortedTokens(&pRename->pList, pRename->nList); $0",
    ),
    (
        "RenameToken *pBest = renameColumnTokenNext(pRename);",
        "RenameToken *pBest = pRename->pList; pRename->pList = pBest->pNext;",
    ),
    (
        "if( pBest->t.n!=nReplace ){\n        memmove(&zOut[iOff + nReplace], &zOut[iOff + pBest->t.n],\n            \
         nOut - (iOff + pBest->t.n)\n        );\n        nOut += nReplace - pBest->t.n;\n        \
         zOut[nOut] = '\\0';\n      }\n      memcpy(&zOut[iOff], zReplace, nReplace);\n      \
         sqlite3DbFree(db, pBest);\n    }",
        "  i64 keptSize = nOut - (iOff + pBest->t.n); \
           if( keptSize>=0 ){ \
             tailStart -= nReplace + keptSize; \
             memcpy(&zOut[tailStart], zReplace, nReplace); \
             memcpy(&zOut[tailStart + nReplace], &zSql[nOut - keptSize], keptSize); \
             nOut = iOff; \
           } \
           sqlite3DbFree(db, pBest); \
         } \
         memmove(&zOut[nOut], &zOut[tailStart], end - tailStart); \
         zOut[nOut + end - tailStart] = 0;",
    ),
    // `highlight` and `snippet` take quadratic time. The authorizer does not see a ranking function.
    (
        "static int sqlite3Fts5AuxInit(fts5_api *pApi){",
        "static void refuseAuxiliaryCall(const Fts5ExtensionApi *api, Fts5Context *search, \
           sqlite3_context *call, int count, sqlite3_value **arguments){ \
           sqlite3_result_error(call, api->xUserData(search), -1); \
           sqlite3_result_error_code(call, SQLITE_AUTH); \
         }\n$0",
    ),
    (
        "0, fts5SnippetFunction,",
        "\"function snippet is not allowed\", refuseAuxiliaryCall,",
    ),
    (
        "0, fts5HighlightFunction,",
        "\"function highlight is not allowed\", refuseAuxiliaryCall,",
    ),
    // `bm25` counts each phrase's instances by itself, instead of first merging those of all phrases.
    (
        "memset(aFreq, 0, sizeof(double) * pData->nPhrase);\n    rc = pApi->xInstCount(pFts, &nInst);",
        "for(i=0; rc==SQLITE_OK && i<pData->nPhrase; i++){ \
           Fts5PhraseIter instances; int column, offset; \
           aFreq[i] = 0; \
           rc = pApi->xPhraseFirst(pFts, i, &instances, &column, &offset); \
           while( rc==SQLITE_OK && (rc = recordWork(32))==SQLITE_OK && column>=0 ){ \
             aFreq[i] += nVal>column ? sqlite3_value_double(apVal[column]) : 1.0; \
             pApi->xPhraseNext(pFts, &instances, &column, &offset); \
           } \
         }",
    ),
    // The loops of FTS5 over a query's tokens, a document's tokens, an index's rows and a row's positions.
    (
        "sqlite3Fts5Parser(pEngine, t, token, &sParse);",
        "$0 if( sParse.rc==SQLITE_OK ) sParse.rc = recordWork(64 + 8LL*sParse.nPhrase);",
    ),
    (
        "return sqlite3Fts5IndexWrite(pIdx, pCtx->iCol,",
        "if( recordWork(256 + nToken) ) return SQLITE_INTERRUPT; $0",
    ),
    (
        "if( (tflags & FTS5_TOKEN_COLOCATED)==0 ) p->iOff++;",
        "$0 if( recordWork(32LL*pExpr->nPhrase) ) return SQLITE_INTERRUPT;",
    ),
    (
        "int bUseFrom = bFrom;",
        "$0 if( p->rc==SQLITE_OK ) p->rc = recordWork(64LL + pIter->base.nData);",
    ),
    (
        "Fts5ExprNode *pNext = pNode->apChild[0];",
        "$0 recordUninterruptibleWork(32LL*pNode->nChild);",
    ),
    (
        "i64 iAdj = iPos + i;",
        "$0 if( (rc = recordWork(16))!=SQLITE_OK ) goto ismatch_out;",
    ),
    (
        "Fts5LookaheadReader *pPos = &a[i].reader;",
        "$0 if( (rc = recordWork(16))!=SQLITE_OK ) goto ismatch_out;",
    ),
    // Its table of pending terms holds all those of one document. Clearing it may be part of a rollback,
    // so that yields only in a flush.
    (
        "fts5FlushOneHash(p);\n    if( p->rc==SQLITE_OK ){",
        "$0 for(int i=0; i<p->pHash->nSlot; i++){ \
           for(Fts5HashEntry *entry; (entry = p->pHash->aSlot[i])!=0; recordUninterruptibleWork(64)){ \
             p->pHash->aSlot[i] = entry->pHashNext; \
             sqlite3_free(entry); \
           } \
         }",
    ),
    (
        "char *zKey1 = fts5EntryKey(p1);",
        "$0 recordUninterruptibleWork(64);",
    ),
    (
        "apOld[i] = p->pHashNext;",
        "$0 recordUninterruptibleWork(64);",
    ),
    // `secure-delete` looks for the index entry of a leaf by a term of that leaf, and scans only if that fails.
    (
        "static void fts5SecureDeleteIdxEntry(",
        "#define MATCH_LEAF(segment, page, key) \\\n\
         \" WHERE segid=\" segment \" AND term=coalesce(\
         (SELECT CASE pgno/2 WHEN \" page \" THEN term END FROM '%q'.'%q_idx' \
         WHERE segid=\" segment \" AND term<=\" key \" ORDER BY term DESC LIMIT 1), \
         (SELECT term FROM '%q'.'%q_idx' WHERE segid=\" segment \" AND pgno/2=\" page \"))\", \
         p->pConfig->zDb, p->pConfig->zName, p->pConfig->zDb, p->pConfig->zName\n\
         $0 const Fts5Buffer *term,",
    ),
    (
        "_idx' WHERE (segid, (pgno/2)) = (?1, ?2)\"",
        "_idx'\" MATCH_LEAF(\"?1\", \"?2\", \"?3\")",
    ),
    (
        "\"WHERE (segid, (pgno/2)) = (?2, ?3)\"",
        "MATCH_LEAF(\"?2\", \"?3\", \"?1\")",
    ),
    (
        "sqlite3_step(p->pDeleteFromIdx);",
        "sqlite3_bind_blob(p->pDeleteFromIdx, 3, term->p, term->n, SQLITE_TRANSIENT); $0",
    ),
    (
        "fts5SecureDeleteIdxEntry(p, iSegid, pSeg->iTermLeafPgno);",
        "fts5SecureDeleteIdxEntry(&pSeg->term, p, iSegid, pSeg->iTermLeafPgno);",
    ),
    (
        "fts5SecureDeleteIdxEntry(p, iSegid, pSeg->iLeafPgno);",
        "fts5SecureDeleteIdxEntry(&pSeg->term, p, iSegid, pSeg->iLeafPgno);",
    ),
    // The characters of `tokenchars` and `separators` are sorted once, instead of by insertion.
    (
        "for(i=0; i<nNew; i++){\n              if( (u32)aNew[i]>iCode ) break;\n            }",
        "i = nNew;",
    ),
    (
        "static int fts5UnicodeIsException(",
        "static int compareCodePoints(const void *left, const void *right){ \
           recordUninterruptibleWork(16); \
           return (*(const int*)left>*(const int*)right) - (*(const int*)left<*(const int*)right); \
         }\n$0",
    ),
    (
        "fts5UnicodeDelete((Fts5Tokenizer*)p);\n      p = 0;",
        "$0 }else if( p->nException>1 ){ qsort(p->aiException, p->nException, sizeof(int), compareCodePoints);",
    ),
];
